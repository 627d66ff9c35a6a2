package dev.holdfast.faults.history;

/** The routes of the Notebooks application. */
public enum Operation {
  WRITE("POST", "/notebooks/{id}/notes"),
  SET_VISIBILITY("PUT", "/notebooks/{id}/visibility"),
  DELETE("DELETE", "/notebooks/{id}"),
  SEAL("POST", "/notebooks/{id}/seal"),
  READ("GET", "/notebooks/{id}"),
  READ_ARCHIVE("GET", "/archives/{id}"),
  /** The pages are small, so that faults can fall between them. */
  LIST("GET", "/notebooks?limit=7");

  private final String method;
  private final String path;

  Operation(String method, String path) {
    this.method = method;
    this.path = path;
  }

  public String method() {
    return method;
  }

  public String path() {
    return path;
  }
}
