# Loading code without stalling a block

## Problem

A cache miss validated, instrumented and translated a module with the meter paused, and nothing could interrupt it. One sender that called
24 modules of 500 KB in turn left 6 to 10 blocks in 30 s and paid nothing. Three related faults had the same root, which is that only fuel was counted:

- Each interpreted call created an instance. An empty action of a module with many functions and table elements never became hot, and a restarted
  follower fell 44 blocks behind in 30 s.
- Any failure of the compiler's child was permanent, and a stopped child blocked the compiler for ever.
- The child chose its own memory layout, so a limit that it did not share with its parent made its code unloadable.

## Making a load interruptible

| Option | Result |
|---|---|
| A loader thread that the run waits for | Not built. An abandoned load would go on using a core that nobody's account shows |
| Machine code cached on disk | Not built. It does not help a node that has just synced, nor a module that cannot be compiled |
| Check between functions, and let wasmi translate lazily under its own fuel | Chosen. All the time stays on the calling thread, where the leader measures it |

wasmi's fuel has no effect on a result: it only pauses the interpreter about every 0.1 ms, translation included. The first version failed four tests,
because wasmi cannot resume before the action's own function is translated. A call now starts with enough fuel for the largest function. The
differential fuzzer found no difference in 1,500 seeds.

Native and interpreted code each have half of the cache. Before, the 24 modules evicted the native code of every game. Versions 2 and 3 instrument alike and share
entries, so an upgrade does not send every contract back to the interpreter.

## After a draw

A run that has drawn can end only at a checkpoint. We first assumed that a checkpoint every 100,000 fuel bounds the loading between two. It does not: 4,000
calls of functions that return at once fit in one interval, and translate a whole module. The search measured 110 ms for 180 KB of `memory.fill` on a busy machine.

| Option | Why not |
|---|---|
| Fuel for entering a function, by its size | Deployed games reserve fixed amounts, and small functions are enough for the stall |
| Stop anywhere, and record the previous checkpoint | The leader would have to rewind its fuel, inputs and charges. One omission is an invalid block |
| **A checkpoint before each entry, at which the worst load time counts** (chosen) | A large callee without native code can be left owed late in a slot. It is then compiled in the background |

A game's own untranslated code counts toward the allowance that it needs before it draws.

## Prices

A miss cannot be billed: whether a module is cached differs between nodes.

| Option | Why not |
|---|---|
| Every call pays for a load | A roll would cost 2.4 ms instead of 9 µs |
| A model of the cache in the state | Anyone could evict a game, and its next player would fail with a limit that was enough before |
| **Pay for code above one largest module and 128 KiB, and for instances above 1,024 items** (chosen) | The first 640 KiB of a transaction can cost a cold validator several hundred times its bill. Only the leader's account of real time bounds that |

## Result

One run each on a busy machine, four producers and a follower for the first row, and one producer for the others:

| Scenario | Before | After |
|---|---|---|
| 24 large callees after a draw, every 2 s | 6 to 10 blocks in 30 s; nothing charged | 60 blocks; 300 ms charged; others' p99 533 ms against 524 |
| A follower restarts beside calls of a module that is slow to instantiate | 44 blocks behind | 0 |
| The compiler's children are killed; the bill 20 s later, over the control's | 3 to 5 | 1.0 |

## The data limit

A node died under `ulimit -d` of 1,100 to 1,280 MiB and ran under less. mimalloc reserves 1 GiB if it can, and falls back to 128 MiB if it cannot, so only a limit
slightly above 1 GiB left no room for stacks. Setting the arena size first in `main` changed nothing, because the runtime allocates earlier. A constructor does it.
