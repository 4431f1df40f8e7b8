# Where an event's topics are declared

A page could learn "I was matched" only by reading every player's events. Contracts had to say which fields name someone.

| Option | For | Against |
|---|---|---|
| Topics in the receipt, as in Ethereum's logs | Blocks and packs are self-contained | A host function, a receipt format and bytes in every block. Only protocol 3 has them |
| A flag on the field in the ABI | The obvious place | The ABI parser decides fingerprints, and so validity, and refuses unknown fields. A module with the flag would have fingerprints on a new node and none on a 0.2.0 node: a chain split |
| A second custom section | No rule reads it. It works on every protocol version, and costs no fuel | A reader needs the module that was active at the block. The state keeps it |

The third was built; the others were not measured. An invalid topics section leaves the ABI valid, for the reason in the second row, and
`contract deploy` refuses it.

The first parser built a map of an event's fields for each fragment of the section. The ABI is parsed during replay, so a module of
512 KiB could have caused about 200 million insertions there. It now merges the fragments first.

A topic is text, so that `topic=ann` needs neither a type nor a contract. The price is that the name `7` and the number 7 are the same topic.
