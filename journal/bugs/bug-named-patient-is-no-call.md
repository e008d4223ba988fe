# A patient with a name made no call

- **Found by** a model tester of the reader.
- **It showed** so: "Ana Ruiz needs insulin" and "Billy fell in the canal" were no calls. With "my mom" they were.
- **Cause:** The model was taught that a name is a place. The rule for insulin and oxygen knew a lack, but not a need.
- **Fix:** A short text whose subject may be a person's name, and which tells of harm but of no place's trouble, is read again with a relative in its place (`feature/patient.go`).
  A need of a lifeline is a call. A named victim is not the sender, so "I am safe" ends nothing.
- **Test:** `feature.TestAPatientWithANameIsACall`.
- **Cost:** A few more calls, most of them false: under five each in 10,862 real tweets, 7,417 everyday reports and the training messages.
- **Tried and failed:** Taking the second reading's doubt for a call too. That made 126 calls of the everyday reports, such as "Illegal dumping".
- **Left,** under `indirect-plea-is-no-call`: a name that is also a word of trouble or of place, as in "Rose fell in the canal" and "Luis Torres got swept away".
