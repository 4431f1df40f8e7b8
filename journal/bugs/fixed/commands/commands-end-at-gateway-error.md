# A long command ended at a proxy's first 502

**Found by** a tester of the clients, by reading; a developer reproduced it.

**Symptom.** An export through a proxy failed at once when the proxy had no node, although it waits 30 s for a node
that restarts.

**Cause.** A response without a JSON error never counted as transient.

**Fix.** The statuses 502 to 504 do. They still leave the outcome of a submission unknown.

**Cost.** Such a command fails only after 30 s.

**Test.** `command_answers::export_outlasts_a_proxy_without_a_node`.
