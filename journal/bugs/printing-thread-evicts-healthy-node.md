false-lag.md