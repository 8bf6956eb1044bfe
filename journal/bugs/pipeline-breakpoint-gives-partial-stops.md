stop-rounds.md