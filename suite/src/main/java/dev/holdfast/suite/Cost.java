package dev.holdfast.suite;

/**
 * What a job needs.
 *
 * @param seconds roughly how long it takes, which decides only when it starts
 * @param quick whether it runs without {@code --all}
 */
record Cost(int seconds, int cores, boolean quick) {}
