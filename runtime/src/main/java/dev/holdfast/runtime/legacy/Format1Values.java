package dev.holdfast.runtime.legacy;

import dev.holdfast.codec.Codec;
import dev.holdfast.codec.Schema;
import dev.holdfast.codec.UnnamedValues;
import dev.holdfast.json.Json;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.upgrade.Declaration;
import dev.holdfast.runtime.upgrade.Declaration.Kind;
import dev.holdfast.runtime.upgrade.JarSchema;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Gives the values of backup format 1 the schemas that a jar declares for them. */
final class Format1Values {
  /** In format 2, the number of the first schema that is not built in. */
  private static final int FIRST_NUMBER = 32;

  private record Use(String user, Schema schema) {}

  private final JarSchema jar;
  private final List<Declaration> declarations;

  /**
   * Every object of a type gets the same table of schemas, so that rows can be converted singly.
   */
  private final Map<String, List<Use>> tables = new HashMap<>();

  Format1Values(JarSchema jar) {
    this.jar = jar;
    declarations = jar.declarations();
    declarations.forEach(it -> tableOf(it.type()).addAll(usesOf(it)));
  }

  boolean isFeed(String type, String name) {
    return find(Kind.FEED, type, name).isPresent();
  }

  byte[] schemaTable(String type) {
    return new Encoder()
        .list(tableOf(type), (it, out) -> it.schema.write(out.text(it.user)))
        .toBytes();
  }

  /** Converts the value of a cell or a map. */
  byte[] state(Kind kind, String type, String name, byte[] value) {
    Declaration declared = require(kind, type, name);
    return rewrite(
        declared,
        declared.schemas().getLast(),
        value,
        new Encoder().number(numberOf(type, usesOf(declared).getLast())));
  }

  byte[] feedVersion(byte[] value) {
    return new Encoder()
        .number(Schema.BUILT_IN.indexOf(Codec.of(Long.class).schema()))
        .raw(value)
        .toBytes();
  }

  /**
   * Converts a message, a question (part 0) or an answer (part 1), which carries its own schema.
   */
  byte[] inline(Kind kind, String type, String name, int part, byte[] value) {
    Declaration declared = require(kind, type, name);
    var out = new Encoder();
    declared.schemas().get(part).write(out);
    return rewrite(declared, declared.schemas().get(part), value, out);
  }

  /**
   * Writes what a call has gained: its request as a value, and the number of its answer's schema.
   */
  void writeCall(String type, String name, byte[] json, Encoder out) {
    Declaration declared = require(Kind.CALLS, type, name);
    List<Use> uses = usesOf(declared);
    var request = new Encoder().number(numberOf(type, uses.getFirst()));
    out.bytes(request.raw(fromJson(json, jar.requestTypeOf(declared))).toBytes());
    out.number(numberOf(type, uses.getLast()));
  }

  private static <Q> byte[] fromJson(byte[] json, Class<Q> type) {
    var in = new Decoder(Codec.of(type).encode(Json.read(json, type)));
    var _ = Schema.read(in);
    return in.raw(in.remaining());
  }

  private static byte[] rewrite(Declaration declared, Schema schema, byte[] value, Encoder out) {
    try {
      return UnnamedValues.rewrite(value, schema, out).toBytes();
    } catch (MalformedException | ArithmeticException | DateTimeException e) {
      throw new IllegalArgumentException(
          "a value in the backup does not fit %s: %s"
              .formatted(declared.describe(), e.getMessage()),
          e);
    }
  }

  private int numberOf(String type, Use use) {
    int builtIn = Schema.BUILT_IN.indexOf(use.schema);
    return builtIn >= 0 ? builtIn : FIRST_NUMBER + tableOf(type).indexOf(use);
  }

  private List<Use> tableOf(String type) {
    return tables.computeIfAbsent(type, _ -> new ArrayList<>());
  }

  private static List<Use> usesOf(Declaration declared) {
    String name = declared.name().substring(declared.name().indexOf('/') + 1);
    List<Schema> schemas = declared.schemas();
    return switch (declared.kind()) {
      case CELL -> List.of(new Use(name, schemas.getLast()));
      case MAP ->
          List.of(new Use(name + "[key]", schemas.getFirst()), new Use(name, schemas.getLast()));
      case CALLS ->
          List.of(
              new Use(name + "()", schemas.getFirst()),
              new Use(name + "()answer", schemas.getLast()));
      default -> List.of();
    };
  }

  /** A handler's name may end in {@code #} and the life of the object that awaits the answer. */
  private Declaration require(Kind kind, String type, String name) {
    return find(kind, type, name.split("#", 2)[0])
        .orElseThrow(() ->
            new IllegalArgumentException(
                "the backup has %s, which the jar does not declare. Name the jar that wrote it with --app"
                    .formatted(new Declaration(kind, type + "/" + name, List.of()).describe())));
  }

  private Optional<Declaration> find(Kind kind, String type, String name) {
    var wanted = new Declaration(kind, type + "/" + name, List.of());
    return declarations.stream().filter(wanted::isVersionOf).findFirst();
  }
}
