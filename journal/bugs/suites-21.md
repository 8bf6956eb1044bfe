suites-8.md