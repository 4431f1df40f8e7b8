/** A node's URL, whose HTTP Basic credentials reach requests but no message. */

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";

import { MeterchainError } from "./errors.js";

/** The address of a node. `href` has no credentials. */
export class NodeUrl {
  readonly href: string;
  readonly #url: URL;
  readonly #authorization: string | undefined;

  /** `http://` is optional in `url`. */
  constructor(url: string | URL) {
    const text = String(url).trim().replace(/\/*$/, "/");
    const absolute = text.includes("://") ? text : `http://${text}`;
    if (!/^https?:/i.test(absolute) || text.startsWith("/") || !URL.canParse(absolute))
      throw createUrlError(url);
    this.#url = new URL(absolute);
    const { username, password, origin, pathname, search, hash } = this.#url;
    // An unescaped `/`, `?` or `#` in a password moves the password out of the URL's user part.
    if (`${pathname}${search}${hash}`.includes("@")) throw createUrlError(url);
    this.href = `${origin}${pathname}`;
    if (username === "" && password === "") return;
    const credentials = `${username}:${password}`.replace(/%(?![0-9a-f]{2})/gi, "%25");
    this.#authorization = `Basic ${base64.encode(utf8ToBytes(decodeURIComponent(credentials)))}`;
  }

  /** `fetch` refuses a URL with credentials, so they are sent in a header. */
  getHeaders(): Record<string, string> {
    return this.#authorization === undefined ? {} : { authorization: this.#authorization };
  }

  createRequestUrl(path: string, query: QueryParameters): URL {
    return addQuery(new URL(path, this.href), query);
  }

  /** A `WebSocket` takes no headers, so this URL has the credentials. It must not appear in a message. */
  createSocketUrl(path: string, query: QueryParameters): string {
    return addQuery(new URL(path, this.#url), query).href.replace(/^http/, "ws");
  }
}

export type QueryParameters = Record<string, string | number | bigint | boolean | null | undefined>;

function addQuery(url: URL, query: QueryParameters): URL {
  for (const [name, value] of Object.entries(query)) {
    if (value !== undefined && value !== null) url.searchParams.set(name, String(value));
  }
  return url;
}

function createUrlError(url: string | URL): MeterchainError {
  const text = String(url);
  // A list that was split at a comma can end inside a password.
  const maskedText = text.includes("@")
    ? text.replace(/^.*@/s, "***@")
    : text.replace(/:(?!\/\/).*/s, ":***");
  const message = `expected a node URL such as http://host:8480, got ${JSON.stringify(maskedText)}`;
  return new MeterchainError("invalid_url", message);
}
