# The list of decisions in a spreadsheet

**Problem.** `soffice --headless --convert-to csv` turned "Süd" into "SÃ¼d", with or without a byte order mark.

LibreOffice 7.4.7 was given "Süd łø 北" in each of these forms. Without a window, the result was the same with no locale and with C.UTF-8.

| File | No window, no options | No window, `--infilter=CSV:44,34,76` | Opened in a window, with a new profile |
| --- | --- | --- | --- |
| UTF-8 | garbled | right | right |
| UTF-8 with a mark | garbled, and the mark shows as "ï»¿" | right | right |
| The same, with all cells quoted, or `sep=,` first, or two marks | garbled | the accents are right | not tried |
| UTF-16 with a mark | the mark shows as "ÿþ", and ł and 北 are garbled | garbled | not tried |
| Latin-1, with "Süd" alone | right | garbled | not tried |

So with no window and no options it detects nothing, and reads each byte as Windows-1252. That gives one character for each byte, and UTF-8 gives fewer for all but ASCII.
No CSV file that holds an accent can therefore read the same to it and to a program that reads UTF-8.

| Option | Verdict |
| --- | --- |
| Latin-1 | It is no UTF-8, and has no ł. |
| Spell accents out, as `S\u00fcd` | All readers would agree, and no person would get the text. |
| A workbook | Programs that read the CSV would break. |
| UTF-8 with a mark | Chosen. It is right in LibreOffice's window and for programs, and is the form that Excel itself saves as "CSV UTF-8". Excel was not tried. |

The window showed another fault: by default it also splits cells at semicolons, so "feeder 7; north" would shift the rest of its row. Such a cell is now quoted.

## A vote for a number, without `--amount`

Could `qmesh vote sag 30` count as an amount, as it did in version 2? With those binaries, five agents voted for feeders 7, 7, 8, 9 and 9, and the proposer called the options amounts.
Feeder 8 won, with one vote. The command cannot know whether a number is a name, so it stays refused.
