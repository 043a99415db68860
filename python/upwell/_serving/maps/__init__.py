"""Point series and map tiles, for web pages. See docs/public.md."""
