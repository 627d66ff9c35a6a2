# Blank text was read as null

`"holdMillis": " "` was accepted, and the show got the default time. Any other text there got 400.

**Found by** a tester of the clients and connectors, on real processes at 59f0a8b.

**Cause.** Jackson has a rule of its own for text that is only white space, which [the first fix](004-json-is-coerced.md) did not switch off.

**Fix.** It is switched off for every type.

**Test.** `JsonCoercionTest.blankTextIsNotNull` fails without the fix. The first case now gets 400.

**Cost.** None.

**Review.** A tester sent blank text to over 50 types. `Currency`, `TimeZone`, `Charset`, `URL` and `InetAddress` still took it for null, since their readers trim it themselves. `StrictScalars` now refuses a null that is made from text, and the test covers two of them.

**A format switched the checks off.** A tester of the clients found that on real processes at fd075b4. Any `@JsonFormat` admitted a number for a time, or blank text for no value, and an unknown time zone was read as GMT.
A format now loosens the check only as far as the form that it names, and an unknown zone or an ill-formed locale is refused (`StrictScalars`). `JsonFormatsTest.anyOtherIsRefused` failed without that. The cost is a 400 for bodies that were accepted before.

Testers of that mend found three more bugs: [numbers in a named unit were refused](numbers-in-a-named-unit-were-refused.md), [some shapes still switched the checks off](some-shapes-switched-the-checks-off.md), and [a point turned a named unit into seconds](a-point-turned-a-unit-into-seconds.md).

Two more were mended last: [ill-formed locales and blank links](an-ill-formed-locale-was-read-as-another.md), and [numbers that are written as text](a-number-refused-its-own-text.md).

**A tester's attack, at 8f615c05.** The tester sent about 150 values under 18 pairs of type and format; bytes and blank UUIDs are refused, but a number with a point is read as seconds whatever unit is named, numeric text wraps, and a blank URI under the shape SCALAR passes, all as at fd075b4d.
