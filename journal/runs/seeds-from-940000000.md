# Seeds from 940,000,000

The sweep is under way.
