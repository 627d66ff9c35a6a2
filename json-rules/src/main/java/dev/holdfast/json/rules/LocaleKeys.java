package dev.holdfast.json.rules;

import java.util.Locale;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.deser.jdk.JDKKeyDeserializer;
import tools.jackson.databind.module.SimpleModule;

/** A locale as a map's key is its language tag. Jackson 3.1 would change one that has a script. */
final class LocaleKeys {
  private LocaleKeys() {}

  static void addTo(SimpleModule module) {
    module.addKeySerializer(Locale.class, new Writer());
    module.addKeyDeserializer(Locale.class, new Reader());
  }

  private static final class Writer extends ValueSerializer<Locale> {
    @Override
    public void serialize(Locale key, JsonGenerator out, SerializationContext context) {
      String tag = key.toLanguageTag();
      boolean tagNamesIt = !key.equals(Locale.ROOT) && Locale.forLanguageTag(tag).equals(key);
      out.writeName(tagNamesIt ? tag : key.toString());
    }
  }

  private static final class Reader extends KeyDeserializer {
    private final KeyDeserializer usual = JDKKeyDeserializer.forType(Locale.class);

    @Override
    public Object deserializeKey(String text, DeserializationContext context) {
      return text.contains("_") ? usual.deserializeKey(text, context) : Locale.forLanguageTag(text);
    }
  }
}
