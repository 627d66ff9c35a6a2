package dev.holdfast.server.http;

import io.netty.handler.codec.DateFormatter;
import java.time.Instant;
import java.util.Date;

/** The {@code Date} line that RFC 9110 asks of a server with a clock, made once a second. */
record DateHeader(long epochSecond, String line) {
  private static volatile DateHeader latest = new DateHeader(Long.MIN_VALUE, "");

  static String at(long epochMillis) {
    long second = Math.floorDiv(epochMillis, 1000);
    DateHeader header = latest;
    if (header.epochSecond != second) {
      String date = DateFormatter.format(Date.from(Instant.ofEpochSecond(second)));
      header = new DateHeader(second, "date: " + date + "\r\n");
      latest = header;
    }
    return header.line;
  }
}
