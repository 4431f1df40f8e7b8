# Earlier reports that led to no change

| Report | Finding |
|---|---|
| A rebuild of the state is silent for minutes | `FinalBlockApplier` logs its height after every 500,000 transactions, and reports each block to the stall monitor |
| A rebuild is half as fast as in 0.1.0 | Not measured again. No promise covers its speed |
| The migration from 0.1.0 demands three times the state's size | It holds both trees and the sorted runs at once, and ignores compression. The manual states the amount, and a refusal changes nothing on disk. An estimate from a sample could admit a migration that then fills the disk |
| Views were lost while earlier releases ran together | Released binaries cannot change. Four producers that moved from 0.3.0 to 0.4.0, back and forth again, logged no warning; lost views were not counted |
| 1,931 of 84,000 packs did not execute in one run | That run used a state store that has since been replaced. It was not repeated |
