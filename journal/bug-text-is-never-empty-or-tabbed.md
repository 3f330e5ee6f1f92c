# No generated text is empty or has a separator

Status: open.

**Found by** a model, testing jobs of common shapes.

False pass.

**Expected:** where a field is "string or null" and must be copied, a job that turns an empty text into null fails, and so does one that leaves tabs and new lines
unescaped. Texts already get quotes, backslashes and letters beyond ASCII for this purpose, and a list's items get empty texts.

**Happens:** both pass, with values "proved", and nothing is listed. They fail once the spec lists such texts as symbols.

**Cause:** Texts.Family.ending. The numbered strings of a plain field are never empty, and have no control character, delimiter or letter beyond 16 bits.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run public/text-is-never-empty-or-tabbed` shows it on the packaged product.
