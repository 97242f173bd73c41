# est-13: CAMARA's 413, 415 and some 405s were not CAMARA's

**Found by** the `clients1` tester, a model.

**How it showed.** A body that was too large or compressed got problem details, with no `code` and no `x-correlator`. So did `OPTIONS`, whose `Allow`
listed five methods that are refused.

**Cause.** `HttpConnection` refused those bodies before it had looked up the route. `Camara` listed the other methods by name, and missed some.

**Fix.** Every refusal of a body goes through the route's `Admission`, as 429 and 503 did. `Routes.OTHER_METHODS` replaces the list. The token endpoint
gets OAuth's form by the same rule. `PAYLOAD_TOO_LARGE` is Throng's own code, named after the HTTP status.

**Left as it is.** A request that is not well-formed HTTP has no route, and gets problem details. So does such a body sent to a path that does not exist.

**Tests.** `OperationTest.everyOtherMethodGetsCamarasOwnRefusal` failed before. `HttpTest.aBodyIsRefusedInItsRoutesOwnForm` was written with the fix.
