# NO9: `draft` took three inventories with another meaning, and said nothing

State: fixed

**Found** by a model-run test of the operator's tools.

| What showed | Fix |
| --- | --- |
| `#north-s4,s4,north,voter` became a new voter | A name may begin with `#`, so it stays one. Commands now say so, and how to write a comment |
| A period on a row with no authority was dropped | Commands name the cell. A refusal would break sheets in which a value is filled down a whole column |
| An `archiver` column with no cell filled removed all archivers | It leaves them as before. A cell that says `no` still counts as an answer |

**Test.** `TestWhatMayBeMeantOtherwiseIsRemarkedOnOrLeftAsBefore`.

**Cost.** `draft` refuses some inventories that it took.
