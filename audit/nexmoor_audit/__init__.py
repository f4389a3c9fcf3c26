"""Checks the promises of docs/reference/guarantees.md from outside, using only the command line and the HTTP API."""
