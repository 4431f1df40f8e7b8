/** Keys that a WebAuthn authenticator keeps. They need a secure context and protocol version 5. */

import { p256 } from "@noble/curves/nist.js";
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64urlnopad, hex } from "@scure/base";

import { parseValue } from "./abi/parse.js";
import type { Client } from "./client.js";
import { MeterchainError } from "./errors.js";
import type { Assertion, SigningKey } from "./keys.js";

/** The COSE identifier of ECDSA with P-256 and SHA-256. */
const ES256 = -7;
const UNCOMPRESSED_POINT_BYTES = 65;
const SALT_BYTES = 16;
const CHALLENGE_BYTES = 32;
/** Each x coordinate of a signature's nonce has two points. */
const RECOVERY_IDS = [0, 1];
/** The order of section 5.8.1.1 of Web Authentication, which the chain requires. */
const CLIENT_DATA_PREFIX = /^\{"type":"webauthn\.create","challenge":"[\w-]*","origin":"/;
/** The coordinates of a COSE key in canonical CBOR, in hex. */
const COSE_COORDINATES = /215820([0-9a-f]{64})225820([0-9a-f]{64})/;

export interface PasskeyOptions {
  /** The domain whose pages can use the passkey. The default is the page's own host. */
  rpId?: string | undefined;
}

/** What a page stores to use a passkey again. None of it is secret. */
export interface PasskeyRecord extends PasskeyOptions {
  /** Hex. */
  publicKey: string;
  /** Base64url. */
  credentialId: string;
  /** Whether the browser has reported that it was created on this device, not on a phone or a security key. */
  isLocal?: boolean | undefined;
}

export class Passkey implements SigningKey {
  readonly publicKey: string;
  readonly credentialId: string;
  readonly rpId: string | undefined;
  readonly isLocal: boolean | undefined;

  constructor({ publicKey, credentialId, rpId, isLocal }: PasskeyRecord) {
    this.isLocal = isLocal;
    this.publicKey = publicKey;
    this.credentialId = credentialId;
    this.rpId = rpId;
  }

  /** Returns whether this page can use passkeys. An IP address cannot be a relying party. */
  static isSupported(): boolean {
    return "PublicKeyCredential" in globalThis && !/^[\d.]+$|:/.test(location.hostname);
  }

  /** Asks the player for a new passkey for `account`, on no authenticator that has one of `excluded`. */
  static async create(
    account: string,
    { rpId, excluded = [] }: PasskeyOptions & { excluded?: readonly PasskeyRecord[] } = {},
  ): Promise<Passkey> {
    parseValue("name", account, "account");
    const credential = await requestCredential((credentials) =>
      credentials.create({
        publicKey: {
          rp: { id: rpId, name: rpId ?? location.hostname },
          user: {
            id: createUserHandle(randomBytes(SALT_BYTES), account),
            name: account,
            displayName: account,
          },
          challenge: randomBytes(CHALLENGE_BYTES),
          pubKeyCredParams: [{ type: "public-key", alg: ES256 }],
          authenticatorSelection: {
            residentKey: "required",
            requireResidentKey: true,
            userVerification: "required",
          },
          excludeCredentials: excluded.map(describeCredential),
        },
      }),
    );
    const response = credential.response as AuthenticatorAttestationResponse;
    // Its assertions would have the same order, so the account would get a key that cannot sign.
    if (!CLIENT_DATA_PREFIX.test(new TextDecoder().decode(response.clientDataJSON)))
      throw new MeterchainError(
        "passkey_failed",
        "the passkey's provider orders the members of clientDataJSON in a way that the chain refuses",
      );
    const [publicKey, isLocal] = [readPublicKey(response), credential.authenticatorAttachment === "platform"];
    return new Passkey({ publicKey, credentialId: credential.id, rpId, isLocal });
  }

  /**
   * Asks the player for any passkey of this page, and finds the account that it was created for. Throws
   * `unknown_passkey` if that account does not have it, as after a recovery.
   */
  static async discover(
    client: Client,
    { rpId }: PasskeyOptions = {},
  ): Promise<{ account: string; keys: [Passkey] }> {
    const { id, userHandle, assertion } = await requestAssertion(randomBytes(CHALLENGE_BYTES), rpId, []);
    // An assertion names no public key, but only two can have signed it.
    const signature = p256.Signature.fromBytes(assertion.signature);
    const digest = sha256(concatBytes(assertion.authenticatorData, sha256(assertion.clientData)));
    for (const recoveryId of RECOVERY_IDS) {
      const publicKey = signature.addRecoveryBit(recoveryId).recoverPublicKey(digest).toHex(true);
      // Any account can add a key that it has seen, so only the user handle tells the player's own.
      for await (const account of client.listKeyHolders(publicKey))
        if (equalBytes(createUserHandle(userHandle.subarray(0, SALT_BYTES), account), userHandle))
          return { account, keys: [new Passkey({ publicKey, credentialId: id, rpId })] };
    }
    throw new MeterchainError(
      "unknown_passkey",
      "the account that this passkey was created for does not have it",
    );
  }

  async signMessage(message: Uint8Array): Promise<Assertion> {
    return (await requestAssertion(message, this.rpId, [this])).assertion;
  }
}

/** Returns the compressed point in hex. Several password managers have no working `getPublicKey`. */
function readPublicKey(response: AuthenticatorAttestationResponse): string {
  try {
    // A SubjectPublicKeyInfo ends with the point.
    const keyInfo = new Uint8Array(response.getPublicKey() ?? new ArrayBuffer(0));
    return p256.Point.fromBytes(keyInfo.subarray(-UNCOMPRESSED_POINT_BYTES)).toHex(true);
  } catch (cause) {
    const [, x, y] = COSE_COORDINATES.exec(hex.encode(new Uint8Array(response.attestationObject))) ?? [];
    if (x && y) return p256.Point.fromHex(`04${x}${y}`).toHex(true);
    throw new MeterchainError("passkey_failed", "the browser did not return the passkey's public key", {
      cause,
    });
  }
}

/**
 * Binds a passkey to `account` without storing the name. An authenticator overwrites a passkey with an equal handle,
 * which the salt prevents.
 */
function createUserHandle(salt: Uint8Array, account: string): Uint8Array<ArrayBuffer> {
  return new Uint8Array(concatBytes(salt, sha256(concatBytes(salt, utf8ToBytes(account)))));
}

function describeCredential({ credentialId }: PasskeyRecord): PublicKeyCredentialDescriptor {
  return { type: "public-key", id: new Uint8Array(base64urlnopad.decode(credentialId)) };
}

async function requestAssertion(challenge: Uint8Array, rpId: string | undefined, allowed: PasskeyRecord[]) {
  const credential = await requestCredential((credentials) =>
    credentials.get({
      publicKey: {
        challenge: new Uint8Array(challenge),
        rpId,
        allowCredentials: allowed.map(describeCredential),
        userVerification: "required",
      },
    }),
  );
  const response = credential.response as AuthenticatorAssertionResponse;
  const { r, s } = p256.Signature.fromBytes(new Uint8Array(response.signature), "der");
  // The chain accepts only the lower of the two values of `s` that verify.
  const negatedS = p256.Point.Fn.neg(s);
  const assertion: Assertion = {
    signature: new p256.Signature(r, negatedS < s ? negatedS : s).toBytes(),
    authenticatorData: new Uint8Array(response.authenticatorData),
    clientData: new Uint8Array(response.clientDataJSON),
  };
  return {
    id: credential.id,
    userHandle: new Uint8Array(response.userHandle ?? new ArrayBuffer(0)),
    assertion,
  };
}

async function requestCredential(
  request: (credentials: CredentialsContainer) => Promise<Credential | null>,
): Promise<PublicKeyCredential> {
  if (!Passkey.isSupported())
    throw new MeterchainError(
      "passkey_failed",
      "passkeys need a browser on an HTTPS page with a domain name, or on localhost",
    );
  try {
    return (await request(navigator.credentials)) as PublicKeyCredential;
  } catch (cause) {
    const { name } = cause as DOMException;
    if (name === "NotAllowedError")
      throw new MeterchainError("passkey_cancelled", "the player cancelled the request, or it timed out", {
        cause,
      });
    if (name === "InvalidStateError")
      throw new MeterchainError(
        "passkey_exists",
        "that authenticator has a passkey for the account already",
        { cause },
      );
    throw new MeterchainError("passkey_failed", `the browser refused the request: ${String(cause)}`, {
      cause,
    });
  }
}
