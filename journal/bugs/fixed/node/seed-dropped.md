# A seed that once led to the node itself was never dialled again

**Found by:** a tester of access control.

**How it showed:** A follower whose only seed was a balancer made one connection and never became ready.

**Cause:** The address book removed its own address even if that was a seed.

**Fix:** Such a seed is suspended for 10 s.

**Cost:** A node that lists itself under another name dials itself now and then.

**Test:** `address_book::tests::seed_that_once_led_to_this_node_is_dialled_again`.
