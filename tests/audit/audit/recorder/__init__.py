"""Drives load through the HTTP API and records every request and response."""
