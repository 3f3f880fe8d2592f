# Going back to 0.1.0 by the manual's install ran a mixture of both builds

**Fixed.** The fault came with this build's own version number.

**Found by** an independent tester of the operator's tools, who unpacked 0.1.0, this build and 0.1.0 again into one folder. The node died with `NoSuchMethodError`.

**Cause.** The released launchers load every jar in `lib/`. While all builds were called 0.1.0, their jars overwrote each other. The list in `lib/jars.txt` guarded only the way forward.

**Fix.** The jars lie in a folder named after the version, into which `lib/*` does not look.

**Test.** `PackageTest` finds no jar in `lib/` itself.

**Cost.** An old version's folder stays until it is deleted.
