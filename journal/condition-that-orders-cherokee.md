# A condition without a Cherokee letter could depend on its case

**Found by** a model-run test of [the refusal of such indexes in a standby of version 3](migration-of-defective-indexes.md).

**Showed as** a standby of 65449ab that stopped with "unique index violated", and whose promotion failed in the same way. Its primary had a unique index with the condition `name:nocase > "中"`, and two objects with the name `Ꭰ` and equal fields.
With `name:nocase < "m"` it followed. By the code, such an index of 65449ab also kept answering and expiring objects during its migration.

**Cause.** Upper-case Cherokee starts at U+13A0 and lower case at U+AB70, and encoding 1 swaps them. So they lie on different sides of any character between them, such as a Chinese one. Only a Cherokee operand counted as a defect.

**Fix.** An ordering whose folded operand has a character from U+13A0 to U+ABBF is a defect too.

**Cost.** Such an index is suspended during its migration, and its expiry is paused. If it is unique, a standby of version 3 [refuses it](primary-upgraded-before-its-standby.md) before it holds an object that it cannot apply.

**Test.** `TestConditionThatOrdersTheCasesOfCherokeeDifferentlyIsADefect`.
