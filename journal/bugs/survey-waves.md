# All databases surveyed at one moment

Area: disk space. State: fixed.

**Found by** the model tester of scale.

**How it showed.** With no fault, every chain stalled for up to 3.9 s once in 15 s.

**Cause.** Each database sampled its tables 15 s after it was opened, with no slot and outside the scheduler. A node's databases open together.

**Fix.** Surveys are a class of the scheduler, two run at a time, and each database has a random moment. A survey may now wait up to about 15 s for the others.

**Test.** `TestSurveysTakeTurnsAsBackgroundWork`.
