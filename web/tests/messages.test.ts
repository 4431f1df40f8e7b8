import { ApiError, type ChainInfo, MeterchainError, UnknownOutcomeError } from "@meterchain/client";
import { expect, test } from "vitest";

import { formatError } from "../src/common/format.js";
import { describeSignInError, isRestrictionError } from "../src/game/messages.js";

function createError(code: string, details = {}): ApiError {
  return new ApiError({ code, message: code, retryable: false, details });
}

test("an expiry that a pause has caused is left to the notice of that pause", () => {
  const cause = createError("contract_paused");
  expect(isRestrictionError(new MeterchainError("expired", "expired", { cause }))).toBe(true);
});

test("an undecided sign-in is not described as a purchase", () => {
  const error = new UnknownOutcomeError({ id: "", transaction: "" });
  expect(describeSignInError(error, {} as ChainInfo)).toContain("has not confirmed your session");
});

test("nodes that are down behind the sign-up service are not described as catching up", () => {
  expect(formatError(createError("not_ready", { is_unreachable: true }))).toContain("is not answering");
});
