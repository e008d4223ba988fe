# A fleet sheet was misread, and the OpenAPI file did not load in Python

**Found by.** A model tester of outside systems.

**How it showed.** A "Total" row became a cloudlet. "Speed (KBps)" was taken for kilobits, and "Download kbps" for the rate of sending. PyYAML refused `/v1/openapi.yaml`.

**Cause.** Headers were compared in lower case, and by any one word. Two parts of the OpenAPI file defined the same anchor, which the Go parsers allow.

**Fix.** Each such sheet is refused with its cause. A total is known by its ID, or by having no site and the sum of the rates above it. The anchor is renamed, and PyYAML 6.0.3 loads the file.

**Tests.** `fleet.TestABadTableIsRefusedWithItsCause`, `api.TestTheOpenAPIFileDefinesNoAnchorTwice`.

**Cost.** In a sheet, no cloudlet can have an ID such as `total`.
