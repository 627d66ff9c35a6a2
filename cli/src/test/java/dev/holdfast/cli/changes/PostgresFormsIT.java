package dev.holdfast.cli.changes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.runtime.node.inspect.Change;
import dev.holdfast.runtime.node.inspect.StoredValue;
import dev.holdfast.runtime.port.ObjectAddress;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every key and value can be read back from the tables by the manual's rule, so no two are one. */
class PostgresFormsIT extends PostgresRig {
  private static final List<String> PIECES =
      List.of(
          "\0", "\\", "u", "0000", "005c", "d83d", "D83D", "x", "\ud83d", "\ude00", "\ufffd",
          "\uffff", "\\u0000", "\\u005c", "\\u00e9", "'", "\"", "?", "$1", ",\n", "é", "\u0001",
          "\u2028", "\u007f", "{", "]", "null");

  private static final Pattern ESCAPE = Pattern.compile("\\\\u(0000|005c|d[89a-f][0-9a-f]{2})");

  private final Random dice = new Random(1);

  record Pair(String key, Object value) {}

  @ParameterizedTest
  @ValueSource(strings = {"UTF8", "SQL_ASCII"})
  void generatedTextComesBackFromKeysValuesAndNames(String encoding) throws Exception {
    String url = databaseIn(encoding);
    var texts = new LinkedHashSet<>(List.of("", "ann\0", "ann\\u0000"));
    while (texts.size() < 5_000) {
      var text = new StringBuilder();
      dice.ints(dice.nextInt(6), 0, PIECES.size()).forEach(it -> text.append(PIECES.get(it)));
      texts.add(text.toString());
    }
    var names = new HashMap<String, String>();
    texts.forEach(it -> names.put(it, it));
    PostgresSink sink = filled(url);
    sink.accept(new Change.Deletion(BOX), 1);
    texts.forEach(it -> put(sink, it, List.of(new Pair(it, Map.of("text", it)))));
    sink.accept(new Change.Put(new StoredValue(BOX, "names", null, names)), 1);
    sink.commit(cursor(2));

    assertThat(read(url, "select key, value#>>'{0,key}' from holdfast.box_maps")).isEqualTo(names);
    assertThat(read(url, "select key, value#>>'{0,value,text}' from holdfast.box_maps"))
        .isEqualTo(names);
    assertThat(read(url, "select it.* from holdfast.box_cells, jsonb_each_text(value) it"))
        .isEqualTo(names);

    for (String gone : texts.stream().filter(_ -> dice.nextBoolean()).toList()) {
      sink.accept(new Change.Removal(BOX, "items", gone), 1);
      names.remove(gone);
    }
    sink.commit(cursor(3));
    assertThat(read(url, "select key, value#>>'{0,key}' from holdfast.box_maps")).isEqualTo(names);
  }

  @Test
  void theLongestKeysFitTheIndex() throws Exception {
    var object = new ObjectAddress("box", noise(128));
    var keys = new HashMap<String, String>();
    PostgresSink sink = filled(database.url());
    sink.accept(new Change.Deletion(BOX), 1);
    for (int nuls = 1; nuls < 1024; nuls += 3) {
      var pieces = new ArrayList<String>();
      dice.ints((1024 - nuls) / 3, 0xdc00, 0xe000).forEach(it -> pieces.add("" + (char) it));
      dice.ints(nuls).forEach(_ -> pieces.add(dice.nextInt(pieces.size() + 1), "\0"));
      String key = String.join("", pieces);
      keys.put(key, key);
      sink.accept(new Change.Put(new StoredValue(object, noise(128), key, key)), 1);
    }
    sink.commit(cursor(2));

    assertThat(read(database.url(), "select key, value#>>'{}' from holdfast.box_maps"))
        .isEqualTo(keys);
  }

  @Test
  void aValueThatGoesInPiecesArrivesWhole() throws Exception {
    PostgresSink sink = filled(database.url());
    var texts = Map.of("one", "😀'\0".repeat(700_000), "two", "é" + "😀".repeat(1_500_000));
    sink.accept(new Change.Deletion(BOX), 1);
    texts.forEach((key, text) -> put(sink, key, text));
    sink.commit(cursor(2));

    assertThat(
            read(database.url(), "select key, value#>>'{}' from holdfast.box_maps").equals(texts))
        .isTrue();
  }

  @Test
  void aDecimalIsANumberIfItFitsAndOtherwiseText() throws Exception {
    PostgresSink sink = filled(database.url());
    sink.accept(new Change.Deletion(BOX), 1);
    var numbers = new ArrayList<BigDecimal>();
    for (int scale :
        new int[] {
          Integer.MIN_VALUE, -131_072, -131_071, -131_070, 0, 16_383, 16_384, Integer.MAX_VALUE
        }) {
      for (String digits : List.of("0", "7", "-12", "9".repeat(20_000))) {
        numbers.add(new BigDecimal(new BigInteger(digits), scale));
        put(sink, numbers.size() - 1L, List.of(numbers.getLast()));
      }
    }
    sink.commit(cursor(2));

    Map<String, String> stored =
        read(database.url(), "select key, value->>0 from holdfast.box_maps");
    Map<String, String> kinds =
        read(database.url(), "select key, jsonb_typeof(value->0) from holdfast.box_maps");
    assertThat(stored).hasSameSizeAs(numbers);
    stored.forEach((key, text) -> {
      BigDecimal number = numbers.get(Integer.parseInt(key));
      if (kinds.get(key).equals("number")) {
        assertThat(new BigDecimal(text)).isEqualByComparingTo(number);
      } else {
        assertThat(text).isEqualTo(number.toString());
        assertThat(number.scale()).isNotIn(0, 16_383);
      }
    });
  }

  @Test
  void aDatabaseThatCannotHoldAllTextIsRefusedAtTheStart() throws Exception {
    assertThatThrownBy(sink(databaseIn("LATIN1"))::resume)
        .hasMessageContainingAll("LATIN1", "UTF8");
  }

  @Test
  void aRowThatTheUsersOwnIndexRefusesIsNamed() throws Exception {
    PostgresSink sink = filled(database.url());
    database.query("create index on holdfast.box_maps ((value::int))");
    put(sink, "good", 1);
    put(sink, "bad", "one");
    put(sink, "better", 2);

    assertThatThrownBy(() -> sink.commit(cursor(2)))
        .hasMessageContainingAll("the id a, the name items and the key 'bad'", "cannot cast");
    assertThat(entries()).containsExactly("first=1");
  }

  private String databaseIn(String encoding) throws SQLException {
    database.query("create database other template template0 encoding '" + encoding + "'");
    return database.url().replace("/postgres?", "/other?");
  }

  private String noise(int length) {
    var text = new StringBuilder();
    dice.ints(length, 'a', 'z').forEach(text::appendCodePoint);
    return text.toString();
  }

  private static Map<String, String> read(String url, String query) throws SQLException {
    try (var connection = DriverManager.getConnection(url);
        var statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      var all = new HashMap<String, String>();
      while (rows.next()) {
        assertThat(all.put(original(rows.getString(1)), original(rows.getString(2)))).isNull();
      }
      return all;
    }
  }

  private static String original(String form) {
    return ESCAPE
        .matcher(form)
        .replaceAll(
            it -> Matcher.quoteReplacement("" + (char) HexFormat.fromHexDigits(it.group(1))));
  }
}
