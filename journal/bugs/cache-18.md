cache-13.md