# test-6: the build still called itself 0.3.0

**Found by** a model that read the release.

**How it showed.** The archive was `throng-0.3.0.tar.gz`, and unpacked over a running 0.3.0, where the upgrade guide says "beside".

**Cause.** The version in the poms was not raised when version 2 of the formats landed.

**Fix.** It is 0.4.0.

**Test.** None of its own: the integration tests unpack the archive under the poms' version.

**Cost.** None.
