/** Proves to a node which account a WebSocket belongs to; see `docs/reference/websocket.md`. */

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";

import { encodeValue } from "./abi/encode.js";
import { encodeAuthorization } from "./authorization.js";
import type { Signer, SigningKey } from "./keys.js";

const AUTHENTICATION_DOMAIN = utf8ToBytes("meterchain/socket/v1");

export interface Credential {
  account: string;
  key: SigningKey;
}

/** Returns a key of `signer` that the client may use at each reconnection. */
export function findCredential({ account, keys }: Signer): Credential | undefined {
  const key = keys.find(({ needsPrompt }) => needsPrompt === false);
  return key && { account, key };
}

/** Returns the `authenticate` message that answers `challenge`. */
export async function answerChallenge(
  { account, key }: Credential,
  chainId: string,
  challenge: string,
): Promise<object> {
  const message = sha256(
    concatBytes(
      AUTHENTICATION_DOMAIN,
      hex.decode(chainId),
      hex.decode(challenge),
      encodeValue("name", account),
    ),
  );
  const authorization = encodeAuthorization(key.publicKey, await key.signMessage(message));
  return { type: "authenticate", account, authorization: base64.encode(authorization) };
}
