# A deployer could get a player throttled in every other game

**Found by** a model that tested contract execution.

**Symptom.** A player made one successful call, whose four tickets overflowed. 24 of its next 30 calls of another contract were refused as `sender_throttled`.

**Cause.** A settlement has the commit's sender, and the throttle counted every rejected entry against its sender. The leader's accounts of real time did the same with slow settlements.

**Fix.** An entry without a signature neither throttles its sender nor repays its rejections, and a settlement's time counts only against its action and its contract. It is local policy, so it holds under every version.

**Cost.** None.

**Test.** `settlements_count_against_no_sender`, which was seen failing without the fix of the accounts of time.
