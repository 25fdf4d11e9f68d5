import sharedConfig from "../clients/javascript/eslint.config.js";

// tsc reports undefined names, and knows the globals of the browser and of Node.js.
export default [...sharedConfig, { rules: { "no-undef": "off", "max-len": ["error", 120] } }];
