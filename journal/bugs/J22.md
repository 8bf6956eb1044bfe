condition-reads-wrong-cpp-variable.md