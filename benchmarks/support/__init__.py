"""What the drivers and the suites share."""
