package dev.holdfast.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.holdfast.json.rules.AmbiguousValues;
import dev.holdfast.json.rules.HalfPairs;
import dev.holdfast.json.rules.JsonTypes;
import dev.holdfast.json.rules.WrittenForms;
import dev.holdfast.replication.wire.Encoder;
import java.lang.reflect.Parameter;
import java.time.ZonedDateTime;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.exc.ValueInstantiationException;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.LogicalType;

/** JSON as the API describes it: unknown fields are ignored, and nothing is coerced. */
public final class Json {
  private static final JsonMapper MAPPER =
      JsonMapper.builder(JsonFactory.builder().rootValueSeparator((String) null).build())
          .addModule(new SimpleModule("names").setDeserializerModifier(new OtherNames()))
          .addModule(new SimpleModule().setValueInstantiators(new DirectConstructors()))
          .addModule(new SimpleModule("writeOnly").setSerializerModifier(new WriteOnlyParameters()))
          .addModule(StrictScalars.module())
          .addModule(new SimpleModule("keys").setDeserializerModifier(new MapKeys.Distinct()))
          // Jackson applies the last modifier first, so the checks above see what this one reads.
          .addModule(WrittenForms.module())
          .addModule(JsonTypes.module())
          .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
          .annotationIntrospector(new PrimitivesAreRequired())
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(DateTimeFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
          .enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
          // Without a shape, Jackson would write the region in place of an author's pattern.
          .withConfigOverride(
              ZonedDateTime.class,
              it -> it.setFormat(JsonFormat.Value.forShape(JsonFormat.Shape.STRING)))
          .defaultLeniency(false)
          .withCoercionConfigDefaults(any -> any.setAcceptBlankAsEmpty(false))
          .withCoercionConfig(
              LogicalType.Textual,
              text ->
                  text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
          .build();

  private static final ThreadLocal<@Nullable JsonStreams[]> IDLE_STREAMS =
      ThreadLocal.withInitial(() -> new JsonStreams[1]);

  private static volatile Dialect forClients = dialectForClients();
  private static volatile Dialect forCalls = dialectForCalls();

  /** A mapper, and what Jackson would otherwise look up in it for each value. */
  private static final class Dialect {
    final JsonMapper mapper;
    final ObjectReader anyReader;

    // A ClassValue would leave the mapper, and all that it has cached, with classes that stay.
    private final Map<Class<?>, ObjectWriter> writers = new ConcurrentHashMap<>();
    private final Map<Class<?>, Optional<ObjectReader>> recordReaders = new ConcurrentHashMap<>();
    private final Map<Class<?>, Optional<PlainJson>> plain = new ConcurrentHashMap<>();

    Dialect(JsonMapper mapper) {
      this.mapper = mapper;
      anyReader = mapper.reader();
    }

    ObjectWriter writerOf(Class<?> type) {
      return cached(writers, type, mapper::writerFor);
    }

    Optional<ObjectReader> recordReaderOf(Class<?> type) {
      return cached(
          recordReaders,
          type,
          it ->
              it.isRecord()
                  ? Optional.of(
                      mapper.readerFor(it).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS))
                  : Optional.empty());
    }

    Optional<PlainJson> plainOf(Class<?> type) {
      return cached(plain, type, it -> Optional.ofNullable(JsonShapes.ofRecord(it)));
    }

    /** It holds no lock while it derives, which may run an application's code. */
    private static <T> T cached(
        Map<Class<?>, T> cache, Class<?> type, Function<Class<?>, T> derive) {
      T value = cache.get(type);
      if (value == null) {
        value = derive.apply(type);
        cache.put(type, value);
      }
      return value;
    }

    byte[] write(Object value) {
      Optional<PlainJson> direct = plainOf(value.getClass());
      return direct.isPresent()
          ? direct.get().write(value)
          : document(out -> writerOf(value.getClass()).writeValue(out, value));
    }
  }

  /**
   * Jackson merges by a path of its own, past the checks on numbers and keys, so that a merged map
   * could drop a value. A record's component has nothing to be merged into, and is read as usual.
   */
  private static class MergingIsRefused extends YearsNeedNoEra {
    @Override
    public @Nullable Boolean findMergeInfo(MapperConfig<?> config, Annotated annotated) {
      if (Objects.equals(super.findMergeInfo(config, annotated), true)
          && annotated instanceof AnnotatedMember member
          && !member.getDeclaringClass().isRecord()
          && config instanceof DeserializationConfig) {
        throw new IllegalStateException(
            member.getFullName()
                + " has @JsonMerge, which is not supported. Merge the values in the handler.");
      }
      return null;
    }
  }

  /** Otherwise a missing number would pass for 0. */
  private static class PrimitivesAreRequired extends MergingIsRefused {
    @Override
    public @Nullable Boolean hasRequiredMarker(MapperConfig<?> config, AnnotatedMember member) {
      return member.getRawType().isPrimitive()
          ? Boolean.TRUE
          : super.hasRequiredMarker(config, member);
    }
  }

  private static final class RenamesAreHidden extends PrimitivesAreRequired {
    @Override
    public @Nullable Object findNamingStrategy(MapperConfig<?> config, AnnotatedClass type) {
      return StoredNames.of(type.getRawType(), super.findNamingStrategy(config, type));
    }
  }

  private Json() {}

  /** Drops what Jackson has cached of classes, which would keep their loader from being freed. */
  public static void forgetClasses() {
    forClients = dialectForClients();
    forCalls = dialectForCalls();
    MAPPER.clearCaches();
  }

  private static Dialect dialectForClients() {
    return new Dialect(
        MAPPER
            .rebuild()
            // Not for calls: a refused answer is asked for again without end, and its approval is
            // lost.
            .addModule(new SimpleModule("fields").setDeserializerModifier(new RequiredFields()))
            .addModule(new SimpleModule("ambiguous").setSerializerModifier(new AmbiguousValues()))
            .build());
  }

  private static Dialect dialectForCalls() {
    return new Dialect(
        MAPPER
            .rebuild()
            .annotationIntrospector(new RenamesAreHidden())
            // A service relies on this JSON, so no helper method or toString() may change it.
            .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
            .addModule(new SimpleModule("call").setSerializerModifier(new MapKeys.Scalar()))
            .disable(EnumFeature.WRITE_ENUMS_USING_TO_STRING)
            .disable(EnumFeature.READ_ENUMS_USING_TO_STRING)
            .build());
  }

  /**
   * Checks a declared type and all that it holds, so that its jar is refused before it serves.
   *
   * @throws IllegalArgumentException with the cause and the cure
   */
  public static void requireSupported(Class<?> type) {
    if (JsonShapes.ofRecord(type) != null) {
      return;
    }
    try {
      JsonMapper trial =
          JsonMapper.builder()
              .annotationIntrospector(new ForeignAnnotations())
              // So that the writer looks into lists before it has a value, and only at what is also
              // read.
              .enable(MapperFeature.USE_STATIC_TYPING, MapperFeature.REQUIRE_SETTERS_FOR_GETTERS)
              .addModule(JsonTypes.module())
              .addModule(JsonTypes.readable())
              .build();
      trial.readerFor(type);
      trial.writerFor(type);
    } catch (ForeignAnnotations.Found | JsonTypes.Refused refusal) {
      throw new IllegalArgumentException(type.getName() + ": " + refusal.getMessage(), refusal);
    }
  }

  /**
   * Checks a type that is only written, and all that it holds, for another Jackson's annotations.
   *
   * @throws IllegalArgumentException with the cause and the cure
   */
  public static void requireOwnAnnotations(Class<?> type) {
    try {
      JsonMapper.builder()
          .annotationIntrospector(new ForeignAnnotations())
          .enable(MapperFeature.USE_STATIC_TYPING)
          .build()
          .writerFor(type);
    } catch (ForeignAnnotations.Found refusal) {
      throw new IllegalArgumentException(type.getName() + ": " + refusal.getMessage(), refusal);
    }
  }

  /** Encodes a value. */
  public static byte[] write(Object value) {
    return forClients.write(value);
  }

  /** Encodes what a call sends. */
  public static byte[] writeForCall(Object value) {
    return forCalls.write(value);
  }

  /** Returns the one document that {@code writer} writes. */
  static byte[] document(Consumer<JsonGenerator> writer) {
    return withStreams(streams -> streams.write(writer));
  }

  public static void writeValue(@Nullable Object value, Encoder out) {
    switch (value) {
      case null -> JsonShape.writeAscii("null", out);
      case Long number -> JsonShape.writeNumber(number, out);
      case String text -> JsonShape.Simple.TEXT.write(text, out);
      default -> out.raw(write(value));
    }
  }

  /**
   * Decodes a value.
   *
   * @throws IllegalArgumentException with a reason that names no Java class, fit for a client
   */
  public static <V> V read(byte[] json, Class<V> type) {
    return read(json, type, forClients, Set.of());
  }

  /**
   * Like {@link #read}, for what a service answered to a call.
   *
   * @param optional the components that read as zero or false if they are missing
   */
  public static <V> V readAnswer(byte[] json, Class<V> type, Set<Parameter> optional) {
    return read(json, type, forCalls, optional);
  }

  /** Returns whether these bytes are exactly one JSON value. */
  public static boolean isOneValue(byte[] json) {
    try {
      return HalfPairs.read(
          json,
          () -> hasOneValue(JsonParsers.allowingRepeats(json)),
          text -> hasOneValue(JsonParsers.allowingRepeats(text)));
    } catch (JacksonException _) {
      return false;
    }
  }

  private static boolean hasOneValue(JsonParser parser) {
    try (parser) {
      return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
    }
  }

  private static <V> V read(byte[] json, Class<V> type, Dialect dialect, Set<Parameter> optional) {
    V value;
    try {
      Optional<PlainJson> direct = dialect.plainOf(type);
      Object plain = direct.isPresent() ? direct.get().read(json) : null;
      if (plain != null) {
        return type.cast(plain);
      }
      ObjectReader alone =
          optional.isEmpty()
              ? dialect.anyReader
              : DirectConstructors.allowMissing(optional, dialect.anyReader);
      Optional<ObjectReader> reader = dialect.recordReaderOf(type);
      try {
        value =
            HalfPairs.read(
                json,
                () ->
                    optional.isEmpty() && reader.isPresent() && JsonStreams.canRead(json)
                        ? type.cast(
                            withStreams(streams -> streams.read(json, reader.orElseThrow())))
                        : readAlone(JsonParsers.of(json), type, alone),
                text -> readAlone(JsonParsers.of(text), type, alone));
      } catch (StreamReadException e) {
        value = RepeatedNames.readAfter(e, json, type, alone);
      }
    } catch (JacksonException e) {
      // Why an answer is unreadable is logged, and Jackson's own words quote the answer.
      throw dialect.equals(forCalls)
          ? new IllegalArgumentException(explain(e, false))
          : new IllegalArgumentException(explain(e, true), e);
    }
    if (value == null) {
      throw new IllegalArgumentException("The body must not be null.");
    }
    return value;
  }

  private static <V> V readAlone(BoundedNumbers parser, Class<V> type, ObjectReader reader) {
    try (parser) {
      return parser.readWith(reader.forType(type));
    }
  }

  /** The streams are out of reach while in use, and come back only if nothing was thrown. */
  private static <R extends @Nullable Object> R withStreams(Function<JsonStreams, R> use) {
    @Nullable JsonStreams[] idle = IDLE_STREAMS.get();
    JsonStreams streams = idle[0] == null ? new JsonStreams(MAPPER) : idle[0];
    idle[0] = null;
    R result = use.apply(streams);
    idle[0] = streams.isWornOut() ? null : streams;
    return result;
  }

  private static String explain(JacksonException e, boolean showsKeys) {
    if (e instanceof OtherNames.Twice) {
      return "The body has a field twice, under two names. Send only one of them.";
    }
    if (e instanceof ValueInstantiationException) {
      return e.getCause() instanceof IllegalArgumentException invalid
              && invalid.getMessage() != null
          ? invalid.getMessage()
          : "A field of the body is missing or not allowed.";
    }
    if (e.getPath().isEmpty()) {
      return e instanceof StreamReadException
          ? "The body is not valid JSON."
          : "The body is not JSON of the expected shape.";
    }
    String field =
        e.getPath().stream()
            .map(at -> !showsKeys && at.from() instanceof Map ? ".*" : stepTo(at))
            .collect(Collectors.joining());
    return "The body's $" + field + " is missing, malformed or of the wrong type.";
  }

  private static String stepTo(JacksonException.Reference at) {
    return at.getIndex() >= 0 ? "[" + at.getIndex() + "]" : "." + at.getPropertyName();
  }
}
