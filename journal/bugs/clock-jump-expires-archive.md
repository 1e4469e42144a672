# A clock that was ahead deleted the archive

**Found by** a design review, and shown in the simulation: two years ahead, 0 of 16 objects remained.

**Cause.** Expiry subtracted the retention from the newest checkpoint's wall time. By reading, a clock that was behind also put new segments into a day that expired at once.

**Fix.** A day expires only after as many later days with objects as the retention has, and only if its sequences precede those of the retained days.

**Tests.** `simulation`: `TestClockJumpExpiresNothingInTheArchive`; `archive`: `TestExpiryDistrustsTheClock`. **Cost.** Days on which a cell was down extend the retention.
