# Lost traffic does not wait, and doubt does not refuse it

**Problem.** About 3% of the search's networks leave a flow in a full queue beside room. Over half of those lose only for moments after a fault, and a quarter rest on a wrong belief about capacity. The work is a Claude model's.

## What each change gains
These are the 1,931 small networks with a heavy steady load among seeds 8,000,000 to 8,007,999. A difference under ten is noise.

| changes | stuck | flapping | Locality |
|---|---|---|---|
| none | 161 | 13 | 25 |
| **no waiting:** an overflow asks again after 0.1 s, skips a recent survey and interrupts a search for shortcuts | 153 | 20 | 21 |
| **hasty claims** are granted wherever the capacity is unmeasured | 130 | 17 | 20 |
| those, with doubted room and untested limits reported as unmeasured, and a short wait for answers | 132 | 22 | 10 |
| all of these, and a hasty claim erases an untested limit | 122 | 16 | 16 |
| no waiting, hasty claims that pass doubted room too, and **growth is checked again** at the move | 124 | 12 | 17 |

The last row was built, with one difference: the owner passes over its doubt for a hasty claim, and its reports stay wary, since new flows are placed by them. Erasing a limit would forget policers, and gained nothing.

**Growth.** A third of the flapping networks had a second move that growth was to excuse. In one that was traced, sessions had added 11% when the offer left, and had ended before the move. Others rest on a false limit of about 0.5 Mbit/s on a jittery line, against which any new flow is growth.

## Tried, with no gain
Each is on top of the fifth row, most with the check of growth.

| attempt | stuck | flapping | Locality |
|---|---|---|---|
| A held route must offer a tenth of its growth | 123 | 13 | 16 |
| An owner that is full against an untested limit tests it with filler | 123 | 18 | 16 |
| An untested limit sheds nothing until the pace drops traffic | 123 | 12 | 16 |
| A ramp that ends in congestion never raises a shared limit | 125 | 14 | 13 |
| Ordinary claims fill a shared line only to 82% | 123 | 11 | 13 |
| A hasty claim waits 0.25 s for a train | 140 | 22 | 18 |
| It waits 0.8 s, and lost traffic may take last resorts | 146 | 20 | 20 |

So no cure for a wrong belief about capacity was found. One such belief is real, though too rare to show: through jitter, a ramp on a shared line overshoots, and the overshoot becomes the limit (3.7 to 8.6 Mbit/s in seed 8003932, where 3.7 was right).
Of 30 severe cases that were read, about eight were moves onto a narrow line that other people nearly fill, and four were hasty grants onto a narrow tunnel that were not corrected in time. A wait for a train would stop the latter, but costs more than it saves.

## Result
Seeds 9,000,000 to 9,005,999. Only the flaps among them were read. "Before" has the same day's changes to loss, repair and [invisible load](invisible-load.md).

| build | failing | stuck | flapping | Locality | swings (networks) | severe flaps (networks) | networks with severely stuck flows |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 221 | 170 | 35 | 27 | 57 (9) | 121 (10) | 72 |
| before | 204 | 151 | 29 | 34 | 52 (6) | 72 (12) | 75 |
| after | 178 | 133 | 21 | 34 | 26 (4) | 91 (10) | 71 |

The gain is in the brief spells. Severe cases are as common as before.

**Cost.** An overflow that nobody can leave sends up to 100 solicits a second, where it used to ask every 2 s. A hasty move can overfill a narrow tunnel until the next one.

## On seeds that nobody had looked at

`neap-lab search --seeds 9500000..9506000`, with the changes to loss, repair and relief together. The gains are smaller than on the seeds above, and Repair, swings and false downs are worse.

| networks with | 0.3.0 | now |
|---|---|---|
| any failure | 219 | 195 |
| stuck flows; severely stuck | 168; 80 | 141; 59 |
| flaps; severe flaps | 29; 13 | 25; 12 |
| swings (their number) | 5 (23) | 7 (50) |
| slow flows | 34 | 37 |
| a broken Repair | 1 | 4 |
| a false down | 384 | 509 |

Repair breaks in 9502392, 9503699, 9504631 and 9505447, with waits of up to 19.7 s. They are not traced.
