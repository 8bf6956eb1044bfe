pool-15.md