package dev.holdfast.runtime.app;

import static dev.holdfast.runtime.port.RequestDetails.CHARSET;
import static dev.holdfast.runtime.port.RequestDetails.CLIENT_ADDRESS;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.RequestDetails;
import dev.holdfast.runtime.port.RequestDetails.Detail;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names of the {@link RequestDetails} that a route asks for. */
record WantedDetails(List<String> names) {
  static final WantedDetails NONE = new WantedDetails(List.of());

  WantedDetails and(Stream<String> more) {
    return new WantedDetails(Stream.concat(names.stream(), more).distinct().toList());
  }

  /** On the entry node: returns the request with these details, and with its body's charset. */
  ObjectRequest addTo(ObjectRequest request, RequestHead head) {
    Charset charset =
        request.body().length == 0 ? UTF_8 : Charsets.declaredBy(head.joinedHeader("content-type"));
    if (names.isEmpty() && charset.equals(UTF_8)) {
      return request;
    }
    Stream<Detail> wanted = names.stream().map(it -> new Detail(it, valueOf(it, head)));
    Stream<Detail> unasked =
        charset.equals(UTF_8) ? Stream.empty() : Stream.of(new Detail(CHARSET, charset.name()));
    return request.withDetails(new RequestDetails(Stream.concat(wanted, unasked).toList()));
  }

  /** On the owner: returns the charset that the request declared for its body. */
  static Charset charsetIn(@Nullable RequestDetails sent) {
    return sent == null
        ? UTF_8
        : sent.find(CHARSET).map(Detail::value).map(it -> Charset.forName(it, UTF_8)).orElse(UTF_8);
  }

  /** On the owner: returns whether the entry node's jar asked for them all too. */
  boolean areIn(@Nullable RequestDetails sent) {
    return names.isEmpty()
        || (sent != null && names.stream().map(sent::find).allMatch(Optional::isPresent));
  }

  /** Throws for a name that is not wanted, which would otherwise pass for a missing header. */
  Optional<String> read(String name, @Nullable RequestDetails sent) {
    if (sent == null || !names.contains(name)) {
      String remedy =
          name.equals(CLIENT_ADDRESS) ? "withClientAddress()" : "withHeaders(\"" + name + "\")";
      throw new IllegalStateException("declare this route ." + remedy);
    }
    return sent.find(name).map(Detail::value);
  }

  private static @Nullable String valueOf(String name, RequestHead head) {
    return name.equals(CLIENT_ADDRESS) ? head.clientAddress() : head.joinedHeader(name);
  }
}
