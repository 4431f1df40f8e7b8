# A reader of one past height stops a follower, and only four heights can be read

**Found by** a model that stressed nodes with large data, and a model that tested the gateways. One client reread a height through a gateway, and a follower with 1,300 MiB of disk exited 43 s later. With enough disk, half of ten concurrent scans got `state_unavailable`.

**Cause.** A follower kept four states for 120 blocks each. A state keeps the disk space of all later writes, and its memory grew with every checkpoint.

**Fix.** A pin is never older than the store's past heights, which give way when the disk is short. It is converted to a reader, whose memory does not grow. All pins together have 256 MiB, and no limit of number. The oldest have priority, so a scan that has begun can end.

**Cost.** A follower with gateways can use up to 256 MiB for pins. On a short disk a scan fails as it does on the follower itself.

**Test.** `height_that_a_client_keeps_reading_ends_with_the_past_heights_of_the_store` and `pins_are_bounded_by_bytes_and_by_height_and_not_by_their_number`. The first was seen failing without the fix, and the second without the limit of bytes.
