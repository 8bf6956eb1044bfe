cache-21.md