# Small faults with input as people write it

An independent test as a new user found these.

| how it showed | cause | fix |
|---|---|---|
| `curl -d venue=Café` got a 400 that asked for UTF-8. | A form was decoded like a path, in ASCII only. | Unescaped bytes count as escaped ones, and must still be UTF-8. |
| A JSON array passed for an empty form. | Only `{` was refused. | It gets 400. |
| `.htm`, `.gif`, `.pdf` and `.PNG` assets had no type. | The list was short, and in lower case. | The list is longer, and ignores case. The JDK's own table is in a class that the runtime may not use. |
| Under `LC_ALL=C`, `--set g=Café` gave the application other characters. | The JVM replaces what its locale cannot decode. | Such an argument is refused, with status 2. |
| Printed commands broke on a path with a space. | They were not quoted. | `Shell.word`. |
| A gzipped body was "not valid JSON". | Nodes decompress no request. | The 400 says so. |

**Tests.** `HandWrittenInputTest` and `CommandsTest.aSettingThatTheLocaleCouldNotDecodeIsRefused`. The last two rows change only messages, and have none.
