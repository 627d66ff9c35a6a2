package dev.holdfast.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** HTTP headers in their order. A name may come more than once, and its case does not matter. */
public record Headers(List<Field> fields) {
  /** No headers. */
  public static final Headers NONE = new Headers(List.of());

  private static final int ADDED_BYTES_MAX = 16 << 10;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9!#$%&'*+.^_`|~-]+");

  /** These say where a message ends, so a wrong one would corrupt the next on its connection. */
  private static final Set<String> FRAMING =
      Set.of(
          "connection",
          "content-length",
          "keep-alive",
          "proxy-connection",
          "te",
          "trailer",
          "transfer-encoding",
          "upgrade");

  /** One header. Its name is in lower case, and each character of its value stands for a byte. */
  public record Field(String name, String value) {
    public Field {
      name = requireName(name);
      if (!value.chars().allMatch(it -> it == '\t' || (it >= ' ' && it <= 0xff && it != 0x7f))) {
        throw unprintable(name);
      }
      value = value.strip();
    }
  }

  public Headers {
    fields = List.copyOf(fields);
  }

  /** Returns a header's name in lower case, and throws if HTTP allows no such name. */
  public static String requireName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("not the name of a header: " + name);
    }
    return name.toLowerCase(Locale.ROOT);
  }

  /** Returns the first value under a name. */
  public Optional<String> first(String name) {
    return isEmpty() ? Optional.empty() : all(name).stream().findFirst();
  }

  /** Returns every value under a name. */
  public List<String> all(String name) {
    return fields.stream().filter(it -> it.name.equalsIgnoreCase(name)).map(Field::value).toList();
  }

  /**
   * Returns these headers and one more to send. It throws unless the value is printable ASCII, if
   * the header is the connection's own, as {@code Content-Length} is, and beyond 16 KiB in all.
   */
  public Headers with(String name, String value) {
    var field = new Field(name, value);
    if (value.chars().anyMatch(it -> it > '~')) {
      throw unprintable(name);
    }
    if (FRAMING.contains(field.name)) {
      throw reserved(name);
    }
    var more = new ArrayList<>(fields);
    more.add(field);
    var headers = new Headers(more);
    if (headers.sizeBytes() > ADDED_BYTES_MAX) {
      throw new IllegalArgumentException("headers may have " + ADDED_BYTES_MAX + " bytes in all");
    }
    return headers;
  }

  /** Returns whether there are none. */
  public boolean isEmpty() {
    return fields.isEmpty();
  }

  /** Returns their size in HTTP/1.1. */
  public int sizeBytes() {
    return isEmpty()
        ? 0
        : fields.stream().mapToInt(it -> it.name.length() + it.value.length() + 4).sum();
  }

  /** Throws unless {@link #with} takes every header, and Holdfast sets none of them itself. */
  void requireSendable(Pattern reservedNames) {
    Headers checked = NONE;
    for (Field field : fields) {
      if (reservedNames.matcher(field.name).matches()) {
        throw reserved(field.name);
      }
      checked = checked.with(field.name, field.value);
    }
  }

  private static IllegalArgumentException reserved(String name) {
    return new IllegalArgumentException("the header " + name + " is Holdfast's to set");
  }

  /** The value is left out, because it may be a secret. */
  private static IllegalArgumentException unprintable(String name) {
    return new IllegalArgumentException("the header " + name + " must be printable ASCII");
  }
}
