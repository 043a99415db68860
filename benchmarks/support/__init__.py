"""What the drivers and the scorecard share."""
