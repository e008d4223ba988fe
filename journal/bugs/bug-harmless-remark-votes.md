# Some jokes, memories and words of sympathy count

It is open. [The entry on hinted all-clears](bug-indirect-all-clear-unheard.md) has its cause, its test and the attempt that failed.
