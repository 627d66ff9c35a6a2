package dev.holdfast.suite;

/** How one test ended, as a line of a job's {@code .tsv} file. */
record Result(Status status, long millis, String test, String reason) {
  /** As in Maven, a failure is a broken assertion and an error is any other exception. */
  enum Status {
    PASSED,
    FAILURE,
    ERROR,
    SKIPPED;

    boolean isBad() {
      return this == FAILURE || this == ERROR;
    }
  }

  private static final int REASON_LENGTH_MAX = 300;

  static Result parse(String line) {
    String[] fields = line.split("\t", 4);
    return new Result(Status.valueOf(fields[0]), Long.parseLong(fields[1]), fields[2], fields[3]);
  }

  String line() {
    String brief = reason.substring(0, Math.min(reason.length(), REASON_LENGTH_MAX));
    return status + "\t" + millis + "\t" + test + "\t" + brief.replaceAll("\\s+", " ");
  }
}
