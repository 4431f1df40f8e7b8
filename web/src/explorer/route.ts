/** The part of the URL after `#`: a path, and parameters that hold the page's filters and position. */

import { useEffect, useState } from "preact/hooks";

const UPDATE_EVENT = "routeupdate";

export interface Route {
  path: string;
  parameters: URLSearchParams;
}

function splitHash(): [string, string] {
  const [path = "", ...query] = location.hash.split("?");
  return [path, query.join("?")];
}

function readRoute(): Route {
  const [path, query] = splitHash();
  // Unlike `decodeURIComponent`, this does not throw on an invalid escape.
  return {
    path: new URLSearchParams(`path=${path}`).get("path") ?? "",
    parameters: new URLSearchParams(query),
  };
}

export function useRoute(): Route {
  const [route, setRoute] = useState(readRoute);
  useEffect(() => {
    const controller = new AbortController();
    const updateRoute = () => setRoute(readRoute());
    updateRoute();
    for (const event of ["hashchange", UPDATE_EVENT])
      addEventListener(event, updateRoute, { signal: controller.signal });
    return () => controller.abort();
  }, []);
  return route;
}

/** Sets each of `changes`, or removes it if it is empty. Unless `isTyping`, the Back button undoes this. */
export function updateParameters(
  changes: Record<string, string | string[]>,
  { isTyping = false } = {},
): void {
  const [path, query] = splitHash();
  const parameters = new URLSearchParams(query);
  for (const [name, values] of Object.entries(changes)) {
    parameters.delete(name);
    for (const value of [values].flat()) if (value !== "") parameters.append(name, value);
  }
  const hash = parameters.size > 0 ? `${path}?${parameters.toString()}` : path;
  history[isTyping ? "replaceState" : "pushState"](null, "", hash);
  dispatchEvent(new Event(UPDATE_EVENT));
}
