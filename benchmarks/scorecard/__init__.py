"""`./run scorecard`: each figure's limit, this commit's result and the last release's."""
