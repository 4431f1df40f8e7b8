/** A topic feed on a node of release 0.3.0, whose positions name no block. */

import { afterEach, beforeEach, expect, test, vi } from "vitest";

import { CHAIN_ID, createClient, getOutcome, ScriptedNode } from "./scripted-node.js";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

test.each([
  ["fails after a recovery", 700, { code: "branch_abandoned" }],
  ["continues after a restart", 0, { value: { height: 111 } }],
])("a feed without an event %s", async (_, slotOffset, expectedOutcome) => {
  const node = new ScriptedNode({ height: 120 });
  // The fork follows the block of the handshake's status.
  node.overrideBody = ({ pathname }) => {
    const height = Number(pathname.split("/")[3]);
    return { height, slot: height > 105 ? height + slotOffset : height, id: "b".repeat(64) };
  };
  const sockets: OldSocket[] = [];
  class OldSocket extends EventTarget {
    constructor() {
      super();
      sockets.push(this);
      this.#sendStatus(100, []);
    }

    send(data: unknown): void {
      const { type } = JSON.parse(data as string) as { type: string };
      const position = { subscription: 1, next_height: 111 };
      if (type === "get_status") this.#sendStatus(110, [position]);
      if (type !== "subscribe") return;
      this.#sendToClient({ type: "subscribed", ...position });
      const block = { height: 111, slot: 111 + slotOffset, transactions: [{}] };
      if (sockets.length > 1) this.#sendToClient({ type: "block", subscription: 1, block });
    }

    close(): void {
      this.dispatchEvent(new Event("close"));
    }

    #sendStatus(height: number, subscriptions: object[]): void {
      this.#sendToClient({
        type: "status",
        chain_id: CHAIN_ID,
        height,
        slot: height,
        age_ms: 0,
        subscriptions,
      });
    }

    #sendToClient(message: object): void {
      setTimeout(() => this.dispatchEvent(new MessageEvent("message", { data: JSON.stringify(message) })));
    }
  }
  const feed = createClient([node], { WebSocket: OldSocket }).subscribeBlocks({
    topic: "ann",
    fromHeight: 111,
  });
  const nextBlock = feed.next();
  await vi.advanceTimersByTimeAsync(1_000);
  sockets[0]?.close();
  expect(await getOutcome(nextBlock)).toMatchObject(expectedOutcome);
});
