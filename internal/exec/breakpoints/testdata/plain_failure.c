int main(int count, char **arguments) { return arguments[0][0] * count != 0; }
