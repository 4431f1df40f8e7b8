# Key files as mounted secrets

A key file with mode 0440 was refused, and `chain create` had to write `KEY_FILE.chains`. A secret in Kubernetes has that mode under
an `fsGroup`, in a read-only directory, and the genesis is usually a read-only ConfigMap beside it.

The group may now read a key. Write access for the group stays refused, and so does any access for others, although that is the default
mode of a Kubernetes secret (0644): the message names the mode to set.

## Where the record of a created chain goes

The record stops a producer with an emptied disk from creating the chain again while no peer or archive answers. It works because it is
beside the key, so whatever keeps the key keeps the record.

| Option | Result |
|---|---|
| Skip the write if the directory is read-only | No protection, exactly where a start script is most likely to repeat `chain create` |
| Fall back to the genesis's directory or the home directory | In a container these are read-only, on the data volume or discarded with the pod. The protection would end without a sign |
| Allow `chain create` only shortly after the genesis slot | A threshold on a clock, and a genesis can be prepared days ahead |
| `record_directory` in the configuration (chosen) | The operator names a place, and the command refuses to run without one |

`chain create` checks what it can: the directory exists, is outside the data directory, and is not on the data's file system unless the key
is too. It cannot tell an `emptyDir` from a persistent volume. The older lists are still read, and written where possible.
`chain resume` wrote its statement beside the genesis and had the same problem, so the directory takes that file and the incarnations too.
