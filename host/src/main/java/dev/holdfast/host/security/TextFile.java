package dev.holdfast.host.security;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The one reading of a file of secrets or settings. No error quotes what the file holds. */
public final class TextFile {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private TextFile() {}

  /** Returns its text, without the mark that some editors put first. */
  public static String read(Path file) throws IOException {
    try {
      String text = Files.readString(file);
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (CharacterCodingException e) {
      throw new IOException(file + " is not text in UTF-8", e);
    } catch (IOException e) {
      throw new IOException(file + " cannot be read as a file by this user", e);
    }
  }

  /** Returns its text without outer white space. An empty file is never a key. */
  public static String secretIn(Path file) throws IOException {
    String secret = read(file).strip();
    if (secret.isEmpty()) {
      throw new IOException(file + " is empty");
    }
    return secret;
  }
}
