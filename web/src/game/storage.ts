/** Entries of `localStorage` whose changes every component in every tab follows. */

import { useEffect, useState } from "preact/hooks";

const LOCAL_CHANGE_EVENT = "localstoragechange";

export function isStorageAvailable(): boolean {
  try {
    return localStorage.length >= 0;
  } catch {
    // The browser denies this site its storage.
    return false;
  }
}

/** Sets the entry `key`, or removes it if `text` is undefined. */
export function storeText(key: string, text: string | undefined): void {
  if (text === undefined) localStorage.removeItem(key);
  else localStorage.setItem(key, text);
  dispatchEvent(new Event(LOCAL_CHANGE_EVENT));
}

export function useStoredText(key: string): string | null {
  const [text, setText] = useState(() => localStorage.getItem(key));
  useEffect(() => {
    const controller = new AbortController();
    const readText = () => setText(localStorage.getItem(key));
    readText();
    // A page that the Back button restores has missed the storage events.
    for (const event of ["storage", "pageshow", LOCAL_CHANGE_EVENT])
      addEventListener(event, readText, { signal: controller.signal });
    return () => controller.abort();
  }, [key]);
  return text;
}
