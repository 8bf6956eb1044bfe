cache-9.md