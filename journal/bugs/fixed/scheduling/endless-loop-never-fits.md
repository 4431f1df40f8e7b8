# Under overload with a low fuel budget, an endless loop closed the heavy lane and was never billed

A tester of access control found it at `--capacity 1000`. Another account got 5 heavy calls in 30 s.

**Cause.** The loop needs a whole slot's fuel. The scheduler closed the heavy lane to save fuel for it, but light calls used that fuel.

**Fix.** Such a block also withholds, from all lanes, what earlier blocks have saved and the heavy lane's unused eighth.
Together with [the forwarding of heavy calls](heavy-calls-wait-for-holder.md), the loop ended as `cpu_exceeded`, and the other account got 57 calls.

**Cost.** While a heavy call waits for fuel, light calls get seven eighths of a slot's fuel.

**Test.** `endless_loop_is_billed_while_light_calls_exhaust_the_fuel`.
