cache-3.md