"""Shows the cycles and members of a forecast as one dataset. See docs/views.md."""
