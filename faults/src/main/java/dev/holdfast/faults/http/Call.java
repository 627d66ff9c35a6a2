package dev.holdfast.faults.http;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.Map;

/**
 * One HTTP request.
 *
 * @param key its idempotency key, or empty
 * @param attempt which attempt under that key this is. Reports show it, and no node is told.
 * @param headers further ones, which take the place of the client's own
 */
public record Call(
    String method, String path, String body, String key, int attempt, Map<String, String> headers) {
  public static Call of(String method, String path, String body) {
    return new Call(method, path, body, "", 1, Map.of());
  }

  public static Call get(String path) {
    return of("GET", path, "");
  }

  public static Call createShow(String show, int seats, int holdMillis) {
    return of(
        "PUT", "/shows/" + show, "{\"seats\":" + seats + ",\"holdMillis\":" + holdMillis + "}");
  }

  public static Call hold(String show, String buyer, int... seats) {
    return holdOnAccount(show, buyer, "", seats);
  }

  /** Returns a request for a hold, which names no account if {@code account} is empty. */
  public static Call holdOnAccount(String show, String buyer, String account, int... seats) {
    String list = Arrays.stream(seats).mapToObj(Integer::toString).collect(joining(","));
    String payer = account.isEmpty() ? "" : ",\"account\":\"" + account + "\"";
    return of(
        "POST",
        "/shows/" + show + "/holds",
        "{\"buyer\":\"" + buyer + "\",\"seats\":[" + list + "]" + payer + "}");
  }

  public static Call release(String show, String hold) {
    return of("DELETE", "/shows/" + show + "/holds/" + hold, "");
  }

  public Call withKey(String key) {
    return new Call(method, path, body, key, attempt, headers);
  }

  public Call withHeaders(Map<String, String> headers) {
    return new Call(method, path, body, key, attempt, headers);
  }

  public Call withAttempt(int attempt) {
    return new Call(method, path, body, key, attempt, headers);
  }
}
