package dev.holdfast.json;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.SerializableString;
import tools.jackson.core.TreeNode;
import tools.jackson.core.sym.PropertyNameMatcher;
import tools.jackson.core.type.ResolvedType;
import tools.jackson.core.type.TypeReference;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.std.DelegatingDeserializer;

/**
 * Refuses JSON that gives one property under two names, by an alias or in another case. Jackson
 * would let one of the values win. The same name twice is left to {@link RepeatedNames}.
 */
final class OtherNames extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> usual) {
    return beanReaderIn(usual) == null ? usual : new OneObject(usual, config);
  }

  /** Jackson lets its own exceptions pass, and may wrap any other. */
  static final class Twice extends DatabindException {
    private static final long serialVersionUID = 1;

    private Twice(JsonParser in) {
      super(in, "one property under two names");
    }
  }

  private static @Nullable BeanDeserializerBase beanReaderIn(
      @Nullable ValueDeserializer<?> reader) {
    return switch (reader) {
      case null -> null;
      case BeanDeserializerBase bean -> bean;
      default -> beanReaderIn(reader.getDelegatee());
    };
  }

  private static final class OneObject extends DelegatingDeserializer {
    private final DeserializationConfig config;
    private final boolean ignoresCase;
    private final Map<String, String> propertyByName = new HashMap<>();

    OneObject(ValueDeserializer<?> usual, DeserializationConfig config) {
      super(usual);
      this.config = config;
      BeanDeserializerBase bean = beanReaderIn(usual);
      ignoresCase = bean != null && bean.isCaseInsensitive();
      if (bean != null) {
        bean.properties().forEachRemaining(this::addNamesOf);
      }
    }

    /** A property's own name comes before another's alias. */
    private void addNamesOf(SettableBeanProperty property) {
      propertyByName.put(folded(property.getName()), property.getName());
      for (PropertyName alias : property.findAliases(config)) {
        propertyByName.putIfAbsent(folded(alias.getSimpleName()), property.getName());
      }
    }

    private String folded(String name) {
      return ignoresCase ? name.toLowerCase(Locale.ROOT) : name;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> usual) {
      return new OneObject(usual, config);
    }

    /** Most types have one name for each property, and pay nothing. */
    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      ValueDeserializer<?> reader = super.createContextual(context, property);
      return reader instanceof OneObject it && !it.hasOtherNames() ? it._delegatee : reader;
    }

    private boolean hasOtherNames() {
      return ignoresCase
          || propertyByName.entrySet().stream().anyMatch(it -> !it.getKey().equals(it.getValue()));
    }

    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) {
      boolean isObject = in.isExpectedStartObjectToken() || in.hasToken(JsonToken.PROPERTY_NAME);
      return super.deserialize(
          isObject ? new Watcher(in, name -> propertyByName.get(folded(name))) : in, context);
    }
  }

  /** Sees the names of one object, and not those of the objects in it. */
  static final class Watcher extends JsonParserDelegate {
    private final Function<String, @Nullable String> propertyOf;
    private final Map<String, String> nameByProperty = new HashMap<>();
    private int depth;

    private Watcher(JsonParser in, Function<String, @Nullable String> propertyOf) {
      super(in);
      this.propertyOf = propertyOf;
      if (in.hasToken(JsonToken.PROPERTY_NAME)) {
        seeToken();
      }
    }

    @Override
    public JsonToken nextToken() {
      return afterSeeing(super.nextToken());
    }

    @Override
    public JsonToken nextValue() {
      JsonToken token = nextToken();
      return token == JsonToken.PROPERTY_NAME ? nextToken() : token;
    }

    @Override
    public String nextName() {
      return afterSeeing(super.nextName());
    }

    @Override
    public boolean nextName(SerializableString name) {
      return afterSeeing(super.nextName(name));
    }

    @Override
    public int nextNameMatch(PropertyNameMatcher names) {
      return afterSeeing(super.nextNameMatch(names));
    }

    @Override
    public JsonParser skipChildren() {
      var _ = afterValue(super::skipChildren);
      return this;
    }

    @Override
    public <T> T readValueAs(Class<T> type) {
      return afterValue(() -> delegate.readValueAs(type));
    }

    @Override
    public <T> T readValueAs(TypeReference<T> type) {
      return afterValue(() -> delegate.readValueAs(type));
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // As in Jackson.
    public <T> T readValueAs(ResolvedType type) {
      return afterValue(() -> delegate.<T>readValueAs(type));
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // As in Jackson.
    public <T extends TreeNode> T readValueAsTree() {
      return afterValue(() -> delegate.<T>readValueAsTree());
    }

    /** These go past a whole value by themselves, so its end is not seen. */
    private <T> T afterValue(Supplier<T> read) {
      JsonToken first = currentToken();
      T value = read.get();
      depth -= first != null && first.isStructStart() ? 1 : 0;
      return value;
    }

    private <T> T afterSeeing(T result) {
      seeToken();
      return result;
    }

    private void seeToken() {
      JsonToken token = currentToken();
      if (token == JsonToken.PROPERTY_NAME && depth == 0) {
        String name = currentName();
        String property = propertyOf.apply(name);
        if (property != null && !name.equals(nameByProperty.computeIfAbsent(property, _ -> name))) {
          throw new Twice(this);
        }
      } else if (token != null) {
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      }
    }
  }
}
