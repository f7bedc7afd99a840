"""B4402: a parameter with no type makes a float of a long integer beside it, so a remainder is wrong. --control casts it."""
from parameters import BEGAN, wrongly_stored
from rig import CONTROL, verdict

FIRST, ID = "$1::bigint" if CONTROL else "$1", 76561198000000123
wrong = wrongly_stored((f"rating = {FIRST} % 360", [ID], ID % 360), (f"rating = (began * 1000 + 7) % {FIRST}", [1000], 7),
                       (f"rating = ({FIRST} - began * 1000) / 2.0", [BEGAN * 1000 + 5], 2.5))
verdict(wrong, wrong)
