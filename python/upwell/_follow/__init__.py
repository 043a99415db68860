"""`upwell import --follow`: publishes what a model writes to files. See journal/following.md."""
