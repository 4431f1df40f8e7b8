"""Records what clients see while nodes fail, and checks it against docs/reference/guarantees.md."""
