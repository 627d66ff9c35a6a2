package dev.holdfast.api;

import java.util.List;
import java.util.Optional;

/**
 * The HTTP request that a turn is handling.
 *
 * <p>Where a method finds the request malformed, it ends the turn by throwing, and the client gets
 * 400 {@code bad_request} with the reason. As after any throw, the turn's changes are dropped and
 * the instance is constructed again. A route that declares its body's type is spared that: its
 * handler does not run for a malformed body.
 */
public interface Request {
  /** Returns whom the {@link Authenticator} took the client for, if the application has one. */
  Optional<String> caller();

  /** Returns a parameter of the route's path, percent-decoded. */
  String path(String name);

  /** Returns a parameter of the query string, percent-decoded. */
  Optional<String> query(String name);

  /**
   * Returns a whole number from the query string, or {@code fallback} if it is left out. Anything
   * that is not a number from {@code min} to {@code max} is a bad request.
   */
  long query(String name, long fallback, long min, long max);

  /**
   * Returns a header that the route {@linkplain ObjectType#withHeaders asks for}, and throws for
   * any other. Several lines of one name are joined by commas, or those of {@code Cookie} by
   * semicolons.
   */
  Optional<String> header(String name);

  /**
   * Returns the IP address that the connection came from, and throws unless the route {@linkplain
   * ObjectType#withClientAddress asks for it}. Behind a proxy it is the proxy's.
   */
  String clientAddress();

  /** Returns a copy of the body, exactly as it was sent. */
  byte[] bytes();

  /** Returns a field of a body in {@code application/x-www-form-urlencoded}. */
  default Optional<String> form(String name) {
    return formValues(name).stream().findFirst();
  }

  /** Returns every value of a {@linkplain #form form's} field, as a set of checkboxes sends. */
  List<String> formValues(String name);

  /**
   * Reads the JSON body, usually into a record.
   *
   * <p>Unknown fields are ignored. A missing field is null, or a bad request if it is a primitive.
   * Values are not coerced: {@code "7"} and {@code 7.5} are not integers, {@code 0} is no enum's
   * constant and no time, and {@code "NaN"} and {@code 1e999} are not doubles. A decimal's scale
   * must be within 1,000 of zero, and no two keys of a map may be equal. To validate further, throw
   * {@link IllegalArgumentException} from the record's constructor; the client sees its message.
   *
   * <p>A name may come more than once only if nothing reads it. A body that is not UTF-8 is read in
   * the charset that its {@code Content-Type} declares, as is a form. JSON in {@code gzip} or
   * {@code deflate} is decompressed, to at most 1 MiB.
   *
   * <p>In a plain class, a primitive field may be left out if its initial value is not zero or
   * false, or if it is marked {@code @JsonProperty(isRequired = OptBoolean.FALSE)}. A class that
   * uses {@code @JsonMerge} is not supported, and its request gets 500.
   */
  <B> B body(Class<B> type);
}
