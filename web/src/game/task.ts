import { useRef, useState } from "preact/hooks";

/** Tracks the progress and the error of an operation that the player starts. At most one runs at a time. */
export function useTask() {
  const [state, setState] = useState<{ isRunning: boolean; error?: unknown }>({ isRunning: false });
  // A second click can arrive before the render that disables its button.
  const isRunningRef = useRef(false);
  function runTask(task: () => Promise<void>) {
    if (isRunningRef.current) return;
    isRunningRef.current = true;
    setState({ isRunning: true });
    const finishTask = (error?: unknown) => {
      isRunningRef.current = false;
      setState({ isRunning: false, error });
    };
    task().then(() => finishTask(), finishTask);
  }
  return { ...state, runTask };
}
