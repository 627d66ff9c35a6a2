package dev.holdfast.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import dev.holdfast.codec.Codec;
import dev.holdfast.json.Json;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.DeflaterInputStream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * Fuzzes every static {@code read} or {@code decode} that takes bytes, in all of a node's code, so
 * that a new one is covered without being listed. Each must return or refuse, and nothing else.
 *
 * <p>Nothing here knows a format. An input is grown field by field for as long as its decoder asks
 * for more, and those that are accepted are then mutated.
 */
class DecoderFuzzTest {
  private static final int STEPS = 40_000;
  private static final int MUTANTS = 10_000;
  private static final int FIELDS_MAX = 60;
  private static final long SEED = 1;

  private final Random random = new Random(SEED);

  private interface Target {
    void decode(byte[] bytes) throws ReflectiveOperationException;
  }

  private enum Verdict {
    ACCEPTED,
    WANTS_MORE,
    REFUSED
  }

  private enum Colour {
    RED,
    GREEN
  }

  private record Seat(int row, String name) {}

  private record Value(
      Colour colour,
      Instant when,
      Duration length,
      UUID id,
      int[] ints,
      long[] longs,
      Map<String, List<Integer>> map,
      Optional<Seat> seat) {}

  private record Body(String buyer, int[] seats, Long price, List<Seat> more) {}

  @TestFactory
  Stream<DynamicTest> everyDecoderReturnsOrRefuses() {
    List<Method> decoders =
        new ClassFileImporter()
                .withImportOption(it -> !it.contains("test-classes") && !it.contains("-tests.jar"))
                .importPackages("dev.holdfast")
                .stream()
                .flatMap(type -> type.getMethods().stream())
                .filter(method -> method.getName().matches("read|decode"))
                .map(JavaMethod::reflect)
                .filter(DecoderFuzzTest::takesBytes)
                .sorted(Comparator.comparing(Method::toString))
                .toList();
    assertThat(decoders).hasSizeGreaterThan(20);
    return decoders.stream()
        .map(m -> DynamicTest.dynamicTest(m.getDeclaringClass().getName(), () -> fuzz(m)));
  }

  @Test
  void aStoredValueIsDecodedOrRefused() {
    Codec<Value> codec = Codec.of(Value.class);
    var value =
        new Value(
            Colour.GREEN,
            Instant.EPOCH,
            Duration.ofDays(1),
            new UUID(1, 2),
            new int[] {3, -4},
            new long[] {5},
            Map.of("a", List.of(6)),
            Optional.of(new Seat(14, "C")));

    mutate(codec::decode, List.of(codec.encode(value)));
  }

  @Test
  void aBodyIsDecodedOrRefused() {
    String body = "{'buyer':'b\\u0031','seats':[1,2],'price':3,'more':[{'row':4,'name':null}]}";

    mutate(bytes -> Json.read(bytes, Body.class), List.of(body.replace('\'', '"').getBytes(UTF_8)));
  }

  private static boolean takesBytes(Method method) {
    return Modifier.isStatic(method.getModifiers())
        && method.getParameterCount() == 1
        && List.of(Decoder.class, byte[].class).contains(method.getParameterTypes()[0]);
  }

  private void fuzz(Method decoder) throws IOException {
    random.setSeed(SEED); // So that no decoder's inputs depend on which others come before it.
    decoder.setAccessible(true);
    boolean raw = decoder.getParameterTypes()[0] == byte[].class;
    Target target = bytes -> decoder.invoke(null, new Object[] {raw ? bytes : new Decoder(bytes)});
    var accepted = new ArrayList<byte[]>();
    byte[] input = {};
    // A format with many fields is seldom completed by chance, so it gets more steps, of
    // plain fields, which keep its lists short.
    for (int step = 1; step <= STEPS || (accepted.isEmpty() && step <= 100 * STEPS); step++) {
      byte[] longer =
          new Encoder().raw(input).raw(step <= STEPS ? field() : plainField()).toBytes();
      Verdict verdict = offer(target, longer);
      if (verdict == Verdict.ACCEPTED) {
        accepted.add(longer);
      }
      input = verdict == Verdict.WANTS_MORE ? longer : input;
      input = verdict == Verdict.ACCEPTED || step % FIELDS_MAX == 0 ? new byte[0] : input;
    }
    assertThat(accepted).as("inputs that got all the way through " + decoder).isNotEmpty();
    mutate(target, accepted);
  }

  private void mutate(Target target, List<byte[]> valid) {
    for (int i = 0; i < MUTANTS; i++) {
      byte[] parent = valid.get(random.nextInt(valid.size()));
      byte[] mutant = Arrays.copyOf(parent, Math.max(1, parent.length + random.nextInt(-2, 3)));
      for (int flips = random.nextInt(4); flips > 0; flips--) {
        mutant[random.nextInt(mutant.length)] =
            (byte) (random.nextInt(4) == 0 ? -1 : random.nextInt());
      }
      offer(target, mutant);
    }
  }

  /** A run of zeros with its length before it reads as a nested format whose lists are empty. */
  private byte[] plainField() {
    var out = new Encoder();
    switch (random.nextInt(8)) {
      case 0, 1 -> out.text("n1");
      case 2 -> out.bytes(new byte[random.nextInt(2, 4)]);
      default -> out.tag(random.nextInt(2));
    }
    return out.toBytes();
  }

  private byte[] field() throws IOException {
    var out = new Encoder();
    switch (random.nextInt(11)) {
      case 0 -> out.number(random.nextLong() >> random.nextInt(Long.SIZE));
      case 1, 2, 3 -> out.text(random.nextBoolean() ? "GET" : "n1");
      case 4 ->
          out.bytes(
              new DeflaterInputStream(new ByteArrayInputStream(new byte[] {1, 0, 0}))
                  .readAllBytes());
      case 5 -> out.tag(random.nextInt(16));
      case 6 -> out.number(random.nextInt(1024)); // Such as an HTTP status.
      default -> out.tag(random.nextInt(4));
    }
    return out.toBytes();
  }

  /** A constructor's own check of its arguments is a refusal too. */
  private static Verdict offer(Target target, byte[] bytes) {
    try {
      target.decode(bytes);
      return Verdict.ACCEPTED;
    } catch (ReflectiveOperationException | RuntimeException thrown) {
      Throwable cause = thrown instanceof InvocationTargetException ? thrown.getCause() : thrown;
      if (!(cause instanceof MalformedException || cause instanceof IllegalArgumentException)) {
        throw new AssertionError("on input " + Arrays.toString(bytes), cause);
      }
      boolean isShort = cause.getMessage().matches(".*(ends early|longer than its input).*");
      return isShort ? Verdict.WANTS_MORE : Verdict.REFUSED;
    }
  }
}
