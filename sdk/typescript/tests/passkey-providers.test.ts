/** Passkey providers that depart from the specification, as a mock of `navigator.credentials`. */

import { Passkey } from "@meterchain/client";
import { p256 } from "@noble/curves/nist.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { afterEach, expect, test, vi } from "vitest";

const POINT = p256.Point.BASE.multiply(7n);
const CLIENT_DATA = { type: "webauthn.create", challenge: "AA", origin: "http://localhost" };

afterEach(() => void vi.unstubAllGlobals());

function createPasskey(response: object, clientData: object = CLIENT_DATA): Promise<Passkey> {
  const clientDataJSON = utf8ToBytes(JSON.stringify(clientData));
  const create = () => Promise.resolve({ id: "AA", response: { clientDataJSON, ...response } });
  vi.stubGlobal("PublicKeyCredential", {});
  vi.stubGlobal("location", { hostname: "localhost" });
  vi.stubGlobal("navigator", { credentials: { create } });
  return Passkey.create("ann");
}

test.each([
  ["is absent", undefined],
  ["returns null", () => null],
  ["returns no bytes", () => new ArrayBuffer(0)],
  ["throws", () => JSON.parse("") as unknown],
])("the key comes from the attestation if getPublicKey %s", async (_, getPublicKey) => {
  const coordinates = POINT.toBytes(false).subarray(1);
  const attestationObject = concatBytes(
    hex.decode("a5010203262001215820"),
    coordinates.subarray(0, 32),
    hex.decode("225820"),
    coordinates.subarray(32),
  );
  expect((await createPasskey({ getPublicKey, attestationObject })).publicKey).toBe(POINT.toHex(true));
  await expect(createPasskey({ getPublicKey })).rejects.toMatchObject({ code: "passkey_failed" });
});

test("a provider whose assertions the chain would refuse creates no passkey", async () => {
  const { type, challenge, origin } = CLIENT_DATA;
  const response = { getPublicKey: () => POINT.toBytes(false) };
  expect((await createPasskey(response)).publicKey).toBe(POINT.toHex(true));
  await expect(createPasskey(response, { challenge, origin, type })).rejects.toMatchObject({
    code: "passkey_failed",
  });
});
