"""B4002: COALESCE still cuts a parameter for a float, beside another parameter or before a division. --control casts it."""
from parameters import wrongly_stored
from rig import CONTROL, verdict

FIRST = "$1::float8" if CONTROL else "$1"
wrong = wrongly_stored((f"rating = COALESCE({FIRST}, $2)", [0.25, 0.5], 0.25), (f"rating = COALESCE({FIRST}, $2, rating)", [0.25, 0.5], 0.25),
                       (f"rating = COALESCE({FIRST}, 0) / 2", [5.0], 2.5))
verdict(wrong, wrong)
