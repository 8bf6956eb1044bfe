K13.md