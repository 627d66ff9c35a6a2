package dev.holdfast.runtime.app;

import static dev.holdfast.runtime.port.RequestDetails.CLIENT_ADDRESS;

import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.RequestDetails;
import dev.holdfast.runtime.port.RequestDetails.Detail;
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

  /** On the entry node: returns the request with these details. */
  ObjectRequest addTo(ObjectRequest request, RequestHead head) {
    if (names.isEmpty()) {
      return request;
    }
    return request.withDetails(
        new RequestDetails(names.stream().map(it -> new Detail(it, valueOf(it, head))).toList()));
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
