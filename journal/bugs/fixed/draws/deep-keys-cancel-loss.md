# A player who deepened its own keys turned every loss into `time_exceeded`

**Found by** a tester of the core.

**Symptom.** 29 of 29 losses were cancelled, with no fault.

**Cause.** The estimated time to hash a run's writes counted a deep path again whenever another write came between.

**Fix.** A deep path counts only the nodes that it shares with no earlier write of the run. Leaving the estimate out
after a draw would let any contract delay a seal without bound. By calculation, reaching the limit takes about
128,000 rows under the keys of one loss, where it took 1,000.

**Cost.** Two more walks for each deep key that is written.

**Test.** `deep_paths_of_a_players_keys_cancel_no_loss`.
