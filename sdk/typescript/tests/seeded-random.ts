/** Seeds `Math.random` while the clock is fake, so that the client's jitter is the same in every run of a test. */

import { createHash } from "node:crypto";

import { beforeEach, vi } from "vitest";

const drawUnseeded = Math.random;
let drawCount = 0;

function drawSeeded(): number {
  return createHash("sha256").update(String(drawCount++)).digest().readUInt32LE() / 2 ** 32;
}

Math.random = () => (vi.isFakeTimers() ? drawSeeded() : drawUnseeded());

beforeEach(() => void (drawCount = 0));
