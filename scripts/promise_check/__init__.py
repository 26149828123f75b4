"""The program behind scripts/check-promises. It knows Neap only by its manual and its commands."""
