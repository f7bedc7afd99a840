# B1104. A young directory started its clock again, on calendars that were days ahead

**Found by** the simulator, in seed 200. Seed 40055724 had shown it before.

**How it showed.** The directory's first input was committed, and its voters restarted before any disk knew that. Every calendar was then five days ahead, for two seconds. The directory's time stayed five days ahead.

**Cause.** A primary took its world for new if it had run no input and all that it knew to be committed. A new world begins at the calendars' time, even if they have not settled.

**Fix.** A world whose log holds an input has a time, whether or not that input has been run. Its clock goes on from there.

**Test.** The scenario `calendars_wrong_after_the_first_input`. The planted bug `start-a-clock-again` is the old code, and fails its first seed.

**Cost.** A primary that has run no input decodes its log's first entries at each turn.
