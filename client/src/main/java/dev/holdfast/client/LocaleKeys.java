package dev.holdfast.client;

import java.util.Locale;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;

/** Writes a map's key as a node does. Jackson 3.1 has a form that no reader takes with a script. */
final class LocaleKeys extends ValueSerializer<Locale> {
  @Override
  public void serialize(Locale key, JsonGenerator out, SerializationContext context) {
    String tag = key.toLanguageTag();
    boolean tagNamesIt = !key.equals(Locale.ROOT) && Locale.forLanguageTag(tag).equals(key);
    out.writeName(tagNamesIt ? tag : key.toString());
  }
}
