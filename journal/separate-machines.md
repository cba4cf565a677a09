# Level 3 on separate machines

Every figure of this build so far is from loopback. Each question below was written before its cluster was started.

## Three zones, loss, slow disks and power cuts

**The question.** Level 3 and the checksums have never met a real loss of power, packets of 1,500 bytes or a lossy way between zones. One machine cannot cut a disk's power under twelve kernels.
Does this build keep its promises there, and is it as quick as 0.7.0? Twelve storage machines are the fewest with which a zone's chains have a choice of stand-ins.
