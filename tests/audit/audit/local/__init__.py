"""Runs a devnet on this machine and injects seeded faults into it."""
