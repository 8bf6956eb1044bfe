cache-14.md