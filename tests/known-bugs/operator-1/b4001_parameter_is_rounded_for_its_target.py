"""B4001: a whole parameter is rounded to an f32 before the arithmetic, because the result goes to an f32. --control casts it."""
from parameters import BEGAN, wrongly_stored
from rig import CONTROL, verdict

FIRST = "$1::bigint" if CONTROL else "$1"
wrong = wrongly_stored((f"took = ({FIRST} - began) * 0.000001", [BEGAN + 60_000_000], 60), (f"took = gold - {FIRST}", [20_000_001], 1),
                       (f"took = COALESCE({FIRST}, gold) - gold", [20_000_003], 1))
verdict(wrong, wrong)
