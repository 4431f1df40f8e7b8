# Histories and feeds silently omitted the events from before a topic was declared

**Found by** an earlier review, and reproduced by a tester of history and exports, who got one of two payments
with `first_height: 0`.

**Cause.** Only a search with `from_time_us` checked the deployments.

**Fix.** A search without a start ends after the latest deployment that lacks a topic of the active one, and its
last page reports that as `first_height`. A subscription whose `from_height` precedes it fails with
`history_unavailable`. Live feeds and those that resume with `after` are not checked, because an upgrade that
adds a topic would otherwise end the feeds of players who reconnect.

**Cost.** One more job on a read thread for each such request.

**Test.** `search_and_feed_say_where_an_added_topic_starts`.
