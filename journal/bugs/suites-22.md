suites-12.md