"""Checks a record. Written from docs/ alone; it neither imports nor runs the node."""
