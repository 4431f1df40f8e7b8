# Under overload, the pool accepts calls that expire before a block has room for them

Status: open.

The [overload measurements](mempool-overload.md) found it. At `--capacity 1000`, with 3,000 calls a second for 15 s and a lifetime of 10 s, none was refused and 12,916 of 45,000 expired.

**Cause.** The pool's size does not depend on the rate at which blocks drain it.

**Why it is open.** No policy executes more than the capacity, so a fix could only refuse sooner. Admission cannot know which calls will expire: in the fair order that
depends on what other senders submit later, at other nodes. A limit by the recent rate would refuse nearly everything during a short halt, although those calls execute right after it.
No such limit was tried. An expired call is not charged, and a shorter lifetime gets the answer sooner.

**Test.** `known_issue_pool_accepts_no_more_than_blocks_can_hold_before_the_expiry`.
