suites-4.md