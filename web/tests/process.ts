import { spawn } from "node:child_process";
import { once } from "node:events";

import { onTestFinished, vi } from "vitest";

/** Starts a program in its own process group, which is interrupted at the end of the test at the latest. */
export function startProgram(directory: string, program: string, args: string[], env = process.env) {
  const child = spawn(program, args, {
    cwd: directory,
    env,
    detached: true,
    stdio: ["ignore", "pipe", "pipe"],
  });
  let output = "";
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (chunk) => (output += String(chunk)));
  const completion = once(child, "close").then(() => ({ exitCode: child.exitCode, output }));
  const hasExited = () => child.exitCode !== null || child.signalCode !== null;

  /** Has the effect of Ctrl-C. */
  function interruptProgram() {
    if (child.pid && !hasExited()) process.kill(-child.pid, "SIGINT");
    return completion;
  }

  /** Returns the first match of `pattern` in the output. */
  async function waitForOutput(pattern: RegExp): Promise<string> {
    await vi.waitUntil(() => pattern.test(output) || hasExited(), { timeout: 170_000 });
    return (
      pattern.exec(output)?.[0] ??
      Promise.reject(new Error(`${program} exited before printing ${pattern}:\n${(await completion).output}`))
    );
  }

  onTestFinished(async () => {
    await interruptProgram();
  });
  return { interruptProgram, waitForOutput };
}
