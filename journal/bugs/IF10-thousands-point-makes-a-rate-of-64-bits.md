# IF10: `64.000` under bit/s was read as 64

State: fixed

Found by a model-run test with other people's sheets.

- **How it showed.** It was signed with no note. In GML, so was `2.048 kbit/s` as 2,048 bit/s.
- **Cause.** Only kbit and kW were known to have no thousandths, and only in sheets.
- **Fix.** Bits have none either. A sheet is refused, and a drawing's rate is left unread, with a note.
- **Test.** `TestBadFilesAreRefusedByCauseAndPlace` and `TestDrawingsRateThatMayHaveAThousandsPointIsNotRead`
