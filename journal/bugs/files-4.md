suites-1.md