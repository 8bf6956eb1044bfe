suites-16.md